"""The `[market]` section of an exchange node's configuration."""

from typing import Annotated

import msgspec

_Count = Annotated[int, msgspec.Meta(ge=1)]
_Seconds = Annotated[float, msgspec.Meta(gt=0)]
_Share = Annotated[float, msgspec.Meta(ge=0, le=1)]


class MarketConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Deadlines and limits for the work that involves sellers.

    Attributes:
        heartbeat_interval_seconds: How often sellers report their status.
        presence_timeout_seconds: Silence after which a seller or a node is omitted from quotes.
        max_enrollments_per_day: Manifests that one seller may submit, passed ones included. Each
            is a new draw of the duplicate test and of the noise signs.
        max_manifest_count: Manifests that one seller may ever submit, abandoned ones included.
        max_update_bytes_per_day: Size of the erasure proofs that one seller may submit.
        max_failure_count: Failed audits after which a seller needs an operator's review to enroll.
        enrollment_timeout_seconds: Deadline of an enrollment proof, including its time in the
            seller's queue.
        audit_timeout_seconds: Silence of a seller after which a payment is voided.
        random_audit_interval_seconds: Mean time between random possession audits of one seller.
        outcome_audit_share: Least probability of an outcome audit for a payment that prices gain
            above the surrogate's.
        hold_seconds: Time after which a payment that is still held is voided.
        round_timeout_seconds: Deadline of one round of a pilot or training job.
        max_concurrent_pilots: Solo pilots that this node coordinates at once while the store has
            spare capacity. It bounds enrollments and training jobs likewise.
        pilot_requests_per_day: A setting of release 0.1.0. It only causes a warning.
    """

    heartbeat_interval_seconds: Annotated[float, msgspec.Meta(ge=0.05, le=3600)] = 1.0
    presence_timeout_seconds: _Seconds = 4.0
    max_enrollments_per_day: _Count = 8
    max_manifest_count: _Count = 32
    max_update_bytes_per_day: _Count = 2**30
    max_failure_count: _Count = 2
    enrollment_timeout_seconds: _Seconds = 3_600.0
    audit_timeout_seconds: _Seconds = 20.0
    random_audit_interval_seconds: _Seconds = 3_600.0
    outcome_audit_share: _Share = 0.05
    hold_seconds: _Seconds = 600.0
    round_timeout_seconds: _Seconds = 60.0
    max_concurrent_pilots: _Count = 16
    pilot_requests_per_day: _Count | None = None
