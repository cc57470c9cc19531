# Roles and revocation

**The problem.** Every node shared one certificate. So whoever could submit a job could also speak Raft, listen as a bank, or halt a
bank for good with one hello that claimed a later log position. Shutting one person out meant stopping the cluster.

Nothing here was chosen by speed, and nothing was timed. The additions to a busy path are one atomic load for each read or write of a
socket, one look-up for each frame at a bank, and one byte for each commit in the log.

## Where a role is written

| option | |
|---|---|
| **A DNS name in the certificate,** such as `worker.allback` | Chosen. rustls can already test for a name, and any outside authority can issue one. |
| An extension or organisational unit | It needs an X.509 parser, for bytes that strangers send. |
| An authority for each role | TLS would enforce it alone, but one port serves Raft and callers, and a bank needs the role for each message anyway. |
| A list of keys and roles in the first bank | Replicas must know each other before any bank exists. |

The request named four roles. We added the operator, since `write-off` and `revoke` would otherwise belong either to everyone who submits, or
only to those who hold a replica's key.

## Where it is enforced

A role is checked at the first place that can see what is asked, so there are three:

1. **The handshake** knows the service. It checks both ends: a worker that could answer as a bank would be handed tasks and secrets.
2. **The teller** sees hellos and messages.
3. **The books** see inside a commit. The leader copies commits into the log unread, and we did not want it to decode each twice. So it
   writes the link's role beside the commit, and every replica checks that while it applies it.

All that a role may say to a bank is in [one file](../crates/protocol/src/credential.rs).

The check's intruder tries each role against the others' messages. With the checks of the handshake, the messages, the requests and the revocations taken out, it reported 17 ways in. The checks of hellos
stayed in for that run.

## Who may halt a bank

A bank halts when a caller remembers more than it does. That is how a rolled-back disk is caught, and it rests on the caller's word.
Reading the admission code for this found four ways in, not one: the position, the counts of a returning identity, a wrong nonce, and
the deliveries after a roll call. A client could also renew any worker's lease by naming it.

| option | |
|---|---|
| **Believe only workers and replicas** | Chosen. They are the witnesses that [the promises](../docs/promises.md) name. A client that remembers too much is fenced, and learns of the rollback as any reader does. |
| Seal each receipt with a secret of the bank, so that a claim is a proof | It would stop a lying worker too. But every receipt and delivery would need a seal, and such a worker can still report any task as finished. Not built. |

## Revocation

| option | |
|---|---|
| **An order to the first bank,** which travels with the removals of banks | Chosen. It is replicated, outlasts restarts and reaches a bank that was away, by a way that is already tested. |
| A list in a file on each machine | An operator must reach thousands of machines, and misses the one that is down. |
| Certificates that expire soon | A wrong clock would lock nodes out. |

Each stream looks at the list before it reads or writes. So Raft, banks and table transfers are all cut off by the same few lines, and none
of them knows about it. The refusal takes the place of the first frame: an answer to every handshake would have cost each new connection a round trip.

A fingerprint is of the public key. ECDSA signatures can be rewritten and stay valid, so the hash of a certificate from an outside
authority could be changed by its holder.

**What we nearly missed:** datagrams have no handshake. A revoked worker still knows the secret of every other worker's inbox, and could go on
lending them tasks. Secrets belong to identities, so each worker drains and joins anew when it hears of such a revocation. A task that outlasts the
drain runs again. Changing the secret in place would avoid that, at the price of a new message and two live keys for each worker, for a rare event.
A bank that had not yet applied the order could still tell the revoked worker a new secret: [that came later](bugs/revocation-came-late.md).

## Who hears of a revocation, and what bounds a stranger

When `revoke` returns, the decision is saved for good at the first bank, and at a second if there is one. If no second one answers it gives an error: the decision stands, but repeat the command later.
The other nodes hear of it in a moment, or when they are next in touch. Each then breaks off its connections to the holders, and refuses new ones.

A worker that starts lets nobody in until the first bank has said who is revoked, or else every other bank has. Clients and watchers are told when they connect.
A replica that starts takes no log from one with another credential, until half of its peers have said who is revoked. If they have all moved, it asks at its `--join` and `--peers`.
A replica with an empty folder asks only there, so give it its bank's seats as `--peers`.

- **Strangers** can neither read nor change traffic, nor join. They can see 13 plain bytes each way: the
  protocol version, and which service is wanted. A stranger's handshake is dropped after five seconds
  and a node keeps at most 1,024 in progress, which bounds its memory. A flood of them can still delay
  new connections, so keep the ports off the open internet.

Input from trusted nodes is checked too, against bugs. A frame is at most 32 MiB, memory for it is taken only as its bytes arrive, a link whose peer is 128 MiB behind is closed, and the decoders are [fuzzed](../fuzz).
