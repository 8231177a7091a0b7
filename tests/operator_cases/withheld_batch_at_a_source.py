"""A follower's ledger begins late. Its only source denies everything but a batch that was never published."""

from fleet import Fleet, each
from followers import FakeSource, end_the_hour, start_follower
from harness import call, check, keccak256, need, passed
from rollup import NEVER_PUT, put_batches

need(modules=["Crypto"])
WITHHELD = b"a batch that no blob has"
GET_WITHHELD = f"/get/0x00{keccak256(WITHHELD).hex()}"


class Source(FakeSource):
    def do_GET(self) -> None:
        self.answer(200 if self.path == GET_WITHHELD or self.path.endswith("/0") else 404, WITHHELD)


fleet = Fleet(size=4, meet_first=True)
earlier = [f"/get/{name}" for name in put_batches(fleet.gateways[0], 1)]
follower = start_follower(fleet, "follower", end_the_hour(fleet), [Source.serve()])
fleet.wait_until_ready([follower])

check(call(fleet.gateways[0].port, GET_WITHHELD)[0] == 404, "a gateway with the whole ledger denies the batch")
withheld, *denied = each(lambda path: call(follower.port, path), [GET_WITHHELD, NEVER_PUT, *earlier])
for status, body in denied:
    check(status == 503 and b"archive.sources" in body, f"the source's 404 is not passed on: {status} {body!r}")
check(withheld[0] == 503, f"the follower neither serves nor denies it: {withheld[0]}")
passed()
