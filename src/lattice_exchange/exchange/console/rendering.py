"""The template environment, and HTML responses."""

from http import HTTPStatus

from jinja2 import Environment, PackageLoader, StrictUndefined
from litestar import MediaType, Response

from lattice_exchange.exchange.console import charts
from lattice_exchange.protocol.formatting import format_cents, format_time
from lattice_exchange.protocol.specs import ModelSpec

RESPONSE_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'; "
        "base-uri 'none'; frame-ancestors 'none'"
    ),
    "Cache-Control": "no-store",
    "Referrer-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
}


def _format_model(model: ModelSpec) -> str:
    is_mlp = model.kind == "mlp"
    architecture = f"MLP with {model.hidden_units} units" if is_mlp else "Logistic regression"
    return f"{architecture}, L2 penalty {model.l2_penalty:g}"


_ENVIRONMENT = Environment(
    loader=PackageLoader("lattice_exchange.exchange.console"),
    autoescape=True,
    undefined=StrictUndefined,
    extensions=["jinja2.ext.do"],
    trim_blocks=True,
    lstrip_blocks=True,
    auto_reload=False,
)
_ENVIRONMENT.filters |= {
    "count": "{:,}".format,
    "gain": "{:+.1f}".format,
    "model": _format_model,
    "money": format_cents,
    "short_count": charts.format_count,
    "time": format_time,
    "words": lambda identifier: identifier.replace("_", " "),
}
_ENVIRONMENT.globals.update(
    build_gain_axis=charts.build_gain_axis,
    build_row_count_axis=charts.build_row_count_axis,
    identity=None,
)


def render_template(
    template_name: str, status_code: int = HTTPStatus.OK, **values: object
) -> Response[str]:
    """Return the page that `template_name` gives for `values`. All text in `values` is escaped."""
    html = _ENVIRONMENT.get_template(template_name).render(values)
    return Response(
        html, status_code=status_code, media_type=MediaType.HTML, headers=RESPONSE_HEADERS
    )
