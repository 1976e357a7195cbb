"""A buyer's pages for deleting a task."""

from typing import Any

import msgspec
from litestar import Response, get, post

from lattice_exchange.exchange.console.context import PageContext, build_download
from lattice_exchange.protocol import api_routes
from lattice_exchange.protocol.api_quotes import DeletionReceipt
from lattice_exchange.protocol.errors import ErrorCode, LatticeError
from lattice_exchange.protocol.signatures import decode_document

_TEMPLATE_NAME = "task_deletion.html"


@get("/tasks/{task_id:str}/delete", access=api_routes.DELETE_TASK.access)
async def show_deletion_form(page: PageContext, task_id: str) -> Response[str]:
    """Ask for a confirmation."""
    task = await page.call_api(api_routes.GET_TASK, task_id=task_id)
    name = task.name or task_id
    return page.render_form(_TEMPLATE_NAME, None, task_id=task_id, task_name=name, receipt=None)


@post("/tasks/{task_id:str}/delete", access=api_routes.DELETE_TASK.access)
async def delete_task(page: PageContext, task_id: str) -> Response[Any]:
    """Delete the task, and show or download the receipt."""
    try:
        signed = await page.call_api(api_routes.DELETE_TASK, task_id=task_id)
    except LatticeError as error:
        if error.code not in (ErrorCode.TASK_IN_USE, ErrorCode.OUTCOME_UNKNOWN):
            raise
        return page.render_form(
            _TEMPLATE_NAME, error, task_id=task_id, task_name=task_id, receipt=None
        )
    if page.form.get("mode") == "download":
        content = msgspec.json.encode({"signed": signed})
        return build_download(content, "deletion-receipt.json", "application/json")
    receipt = decode_document(signed, DeletionReceipt)
    return page.render_form(_TEMPLATE_NAME, None, task_id=task_id, receipt=receipt)


HANDLERS = [show_deletion_form, delete_task]
