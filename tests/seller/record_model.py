"""The rules for a clinic's records, as a model that `test_record_model` compares a node with."""

from dataclasses import dataclass, field
from typing import NamedTuple


class Record(NamedTuple):
    patient: str
    label: int
    features: int


class RefusalError(Exception):
    """The command changes nothing."""


def require_condition(condition):
    if not condition:
        raise RefusalError


@dataclass
class Model:
    """A file is a dictionary of `Record` by record ID. `links` maps an ID to its synonym."""

    stored: dict = field(default_factory=dict)
    erased: dict = field(default_factory=dict)
    batches: dict = field(default_factory=dict)
    links: dict = field(default_factory=dict)
    erased_ids: set = field(default_factory=set)
    seen_features: set = field(default_factory=set)

    def resolve_id(self, name):
        return self.resolve_id(self.links[name]) if name in self.links else name

    def resolve_file(self, file):
        resolve = self.resolve_id
        return {resolve(key): x._replace(patient=resolve(x.patient)) for key, x in file.items()}

    def store_features(self, records, distinct_ids=()):
        seen = self.seen_features | {(key, x.features) for key, x in records.items()}
        for key in records.keys() - distinct_ids:
            require_condition({k for k, x in seen if x == records[key].features} == {key})
        self.stored, self.seen_features = self.stored | records, seen

    def add_file(self, file, batch_number, distinct_ids):
        file = self.resolve_file(file)
        require_condition(all(self.stored.get(key, x) == x for key, x in file.items()))
        rows = self.resolve_file(self.erased) | self.stored
        patients = self.erased_ids | {rows[key].patient for x in self.batches.values() for key in x}
        for key in file.keys() & self.erased.keys():
            require_condition(
                file[key].patient in patients or rows[key].patient not in self.erased_ids
            )
        skipped = self.stored.keys() | self.erased_ids
        new = {key: x for key, x in file.items() if not {key, x.patient} & skipped}
        require_condition(new)
        self.store_features(new, distinct_ids)
        self.batches[batch_number] = set(new)

    def link_ids(self, first, second):
        first, second = map(self.resolve_id, (first, second))
        stored_ids = self.stored.keys() | {x.patient for x in self.stored.values()}
        if first != second:
            require_condition(
                not ({first, second} & self.erased_ids and {first, second} & stored_ids)
            )
            require_condition(not {first, second} <= self.stored.keys())
            self.links[first] = second
            self.stored = self.resolve_file(self.stored)
            self.erased_ids = set(map(self.resolve_id, self.erased_ids))

    def correct_records(self, file):
        known = {key: x for key, x in self.resolve_file(file).items() if key in self.stored}
        require_condition(all(x.features == self.stored[key].features for key, x in known.items()))
        require_condition(not any(x.patient in self.erased_ids for x in known.values()))
        self.stored |= known

    def replace_features(self, file):
        known = {key: x for key, x in self.resolve_file(file).items() if key in self.stored}
        require_condition(all(x[:2] == self.stored[key][:2] for key, x in known.items()))
        self.store_features({key: x for key, x in known.items() if x != self.stored[key]})

    def erase_ids(self, names):
        self.erased_ids |= set(map(self.resolve_id, names))
        self.erased_ids |= {key for key, x in self.stored.items() if x.patient in self.erased_ids}
        self.erased |= {key: self.stored.pop(key) for key in self.erased_ids & self.stored.keys()}

    def discard_batch(self, batch_number):
        removed = self.batches.pop(batch_number) - self.erased_ids
        self.stored = {key: x for key, x in self.stored.items() if key not in removed}
        self.seen_features = {x for x in self.seen_features if x[0] not in removed}
