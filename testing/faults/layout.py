"""Which machine runs which process."""

from dataclasses import dataclass

from testing.faults.roles import REISSUING_SELLER_COUNT

API_PORT, GATEWAY_PORT, DATABASE_PORT, SUPERVISOR_PORT = 8443, 8444, 8445, 8446


@dataclass(frozen=True)
class Layout:
    """Host names. The client's host also runs the sellers whose commitments it replaces."""

    local_host: str
    client_host: str
    replica_hosts: list[str]
    node_hosts: list[str]
    seller_hosts: list[str]

    def get_seller_host(self, index: int) -> str:
        """Return the host of the seller with the zero-based `index`."""
        if index < REISSUING_SELLER_COUNT:
            return self.client_host
        return self.seller_hosts[index % len(self.seller_hosts)]

    def index_hosts(self) -> dict[str, str]:
        """Return each host by the ID that fault records give it."""
        groups = {
            "replica": self.replica_hosts,
            "exchange": self.node_hosts,
            "sellers": self.seller_hosts,
        }
        return {"client": self.client_host} | {
            f"{role}-{index}": host
            for role, hosts in groups.items()
            for index, host in enumerate(hosts)
        }
