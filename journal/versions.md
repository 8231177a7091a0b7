# The chain names the protocol's version, with the validator set

**Problem.** Datagrams had a version byte, and nothing else did. A datagram of another version was counted as malformed, with the junk. After
a change of protocol, a node that had not been upgraded would have voted "unavailable" on every slot and logged "no header arrived".

| Where the version comes from | Verdict |
|---|---|
| Peers negotiate it | Most of them lie, and a roll call's bound needs all honest nodes on the same rules in a slot. |
| A schedule in each node's configuration, as Ethereum's clients have | The node that needs the warning is the one whose files are out of date. |
| A field of each slot's announcement | It gives 8 s of notice, so a second message would be needed for the warning. |
| **A field of the validator set** | Chosen. |

A set already covers a range of slots, is named ahead, is repeated at every join, and cannot be changed once it is known. So the warning, the
survival of a restart and the refusal of contradictions all came with no new rule. The price is that a change of version needs a new set,
which may have the same members.

A node that lacks a slot's version takes no part in it at all. It does not even say "not yet": it cannot know what that means under the new
rules, and to its peers it is simply down. It goes on serving the hour before.

**A peer's version is only a hint.** We cannot check the MAC of a format that we do not know. Any junk has "another version" 255 times in
256, so the specification fixes the first six bytes for all versions, and a datagram counts only if those name a validator. It can still be
forged. So it is counted and logged, and only the chain's word raises the alert.

**A trap.** The chain interface refuses unknown fields. A later version that added one to the set would have the whole set refused by exactly
the nodes that need to read its version. The specification therefore freezes the fields of sets, slots and decisions.

**Not done.** There is only version 1, so no program has yet run two versions side by side, as one that is meant for a change must.
`unknown_version` shows the old program's half, on real processes.
