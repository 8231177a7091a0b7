"""A builder cannot record the slots that it takes on. It publishes nothing, says so, and recovers with its disk."""

from fleet import Fleet
from harness import check, passed, wait_for

fleet = Fleet(size=6, gateways=0)
builder = fleet.builder


def published():
    return [line["slot"] for line in builder.log() if line["message"] == "published a blob"]


def block():
    try:
        obstacle.mkdir()
    except FileExistsError:
        return False
    return True


wait_for("the builder publishes", published)
obstacle = builder.data / "slots-taken.draft"
wait_for("its draft can no longer be written", block)
wait_for("it says that its disk fails", lambda: builder.health() == 503)
before = published()
fleet.wait_slots(2)
check(published() == before, "and publishes nothing meanwhile")
obstacle.rmdir()
wait_for("it publishes again", lambda: published() != before)
fleet.wait_until_ready([builder])
passed()
