"""What one run of the load is: its network, its timing and its clients."""

import dataclasses
import sys
import tomllib
from pathlib import Path

CASES = Path(__file__).resolve().parent / "cases"


@dataclasses.dataclass(frozen=True)
class Case:
    validators: int = 16
    # Validators that are killed before the first slot.
    dead: int = 0
    # Stakes fall with this power of the rank. With 0 the set has no stakes.
    zipf: float = 0
    colluders_max: float = 0.34
    # Whether the program is 4bc85499, which has no fence and only version 1 of the protocol.
    released: bool = False
    grid: int = 512
    # A slot's capacity, if it is not the grid's.
    blob_mib: int = 0
    slot_ms: int = 3000
    deadline_ms: int = 2000
    notice_ms: int = 0
    custody_s: int = 60
    # What validators and the builder are told of their links. Loopback does not enforce it.
    node_mbit: int = 10_000
    builder_mbit: int = 10_000
    # The slots that are measured, and those before them.
    slots: int = 10
    warm_slots: int = 2
    # With no clients the chain gives the builder this share of a full blob in every slot.
    fill: float = 1.0
    # Clients have a key each. The nth offers 1/n as much as the first, and all of them `offered_mb_s`.
    clients: int = 0
    offered_mb_s: float = 10
    # Payloads' sizes are uniform in the logarithm.
    payload_bytes_min: int = 1000
    payload_bytes_max: int = 8_000_000
    # Whether gossipsub carries the blobs, in Larkspur's place.
    gossip: bool = False

    @property
    def capacity_bytes(self) -> int:
        return self.blob_mib * 2**20 or (self.grid // 2) ** 2 * 512

    @property
    def measured(self) -> range:
        return range(self.warm_slots, self.warm_slots + self.slots)


def read_case(words: list[str]) -> Case:
    """Each word is a case's name, a file or `key=value`. Later ones override earlier ones."""
    values: dict[str, object] = {}
    try:
        for word in words:
            path = Path(word) if word.endswith(".toml") else CASES / f"{word}.toml"
            values |= tomllib.loads(word if "=" in word else path.read_text(encoding="utf-8-sig"))
        return Case(**values)  # type: ignore[arg-type]
    except (OSError, TypeError, tomllib.TOMLDecodeError) as error:
        sys.exit(f"bad case: {error}")
