# Keys that can be replaced

## The problem

Every node held the one signing key and the root authority's key. The signing key also derived enrollment seeds, and receipts were
signed again at each read, so replacing it changed all of them. Replacing the authority disconnected every clinic.

## The design

A node's key has a certificate of the root, which travels in each document. `verify_receipt(signed, public_key)` therefore keeps its
signature and its 32-byte key, and a saved key outlasts every rotation. The key ring is a set that only grows, so the store and each
node's disk merge by union. There is no version to roll back, and `exchange init` adds a node offline without knowing the latest ring.

A revocation has two steps. The first stops the key. The second lists the digests of the payloads of all payments in the ledger.

The options were compared on paper, and only the chosen ones were built.

| Question | Option | Why not |
| --- | --- | --- |
| What survives a revocation | Documents dated earlier | The thief writes the date |
| | Receipts up to a journal sequence | The thief writes that too |
| | A Merkle root of the documents | A saved receipt has no inclusion proof, so it would not verify offline |
| | The signatures that the store has | Releases up to 0.3.0 stored none, a restore can lose one that a buyer holds, and a paused node can store one after the scan. The ledger has none of these gaps |
| The ring | One versioned document, as in TUF | An administrator's restored directory forks it, and can drop a revocation |
| A new key | Generated by the operator | It needs a secret channel to the node, and a thief has all of the node's keys |
| A revoked node | Answers `unavailable` | Its leases and accepted jobs would stay with it. Exiting uses the paths that the fault tests cover |
| A new authority | A bundle of both roots, then the new one alone | A clinic that is offline during the overlap is locked out, and every buyer must act in time |
| Sellers' certificates | An intermediate authority | The existing roots have `path_length=0` |

The old root instead certifies the new one under the same subject. RFC 5280 does not count such a certificate towards the path length, and
OpenSSL accepts the chain in strict mode, also after two replacements. Name constraints confine the seller authority and former roots to the role `seller`.

## Checks

- `tests/faults/test_key_changes.py` rotates and revokes both nodes' keys under the fault workload. It uses SQLite. In one run with three replicas, none of 3,424 calls
  timed out or got `unavailable`, `internal_error` or `invalid_signature`, and the checker found no violation in 39 payments.
- One scripted run began with a cluster, a payment and three clinics of 0.3.0. A purchase from all three settled after each step: new nodes, one node under a new authority, both,
  and a new root key with a new authority for the store. A clinic of 0.3.0 also joined. The one upgraded clinic moved to the new root, and the 0.3.0 receipt verified under the new key ring.
- That run showed that `keys/ca.pem` verifies no node between the replacement and the first restart. The command now keeps `previous-ca.pem`.

## Costs and limits

- The first read of a receipt costs a stale read, a read of the ring and one write. A payment costs one more read of the ring.
- The list is cumulative. A thief who signs a true payload again is accepted, which states nothing false.
- A verifier without a current ring accepts a revoked key. No offline scheme avoids that.
- An upgraded market's derivation key is its old signing key, as the derived secrets must not change. So its root is only offline after `replace-root-key`.
  That needs all nodes to restart together, because nodes with different derivation keys would answer a repeated admission with different secrets.
- The store's authority has no succession, so replacing it restarts all replicas together.
- None of these costs was timed, and no list of more than a hundred payments was built. Each `key-ring` request decodes the whole list on the node's event loop.
