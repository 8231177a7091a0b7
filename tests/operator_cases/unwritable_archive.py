"""An archive can be read but not written, and the custodians stop. Gets go on, and puts do when it recovers."""

import resource
import signal

from fleet import Fleet, each
from harness import call, check, passed, wait_for
from rollup import check_served, put_batches

fleet = Fleet()
gateway = fleet.add_gateway("gateway", preexec_fn=lambda: signal.signal(signal.SIGXFSZ, signal.SIG_IGN))
fleet.wait_until_ready([gateway])
batches = put_batches(gateway, 20)


def limit_files(size):
    resource.prlimit(gateway.process.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def signal_custodians(number):
    each(lambda node: node.process.send_signal(number), fleet.nodes)


limit_files(0)
wait_for("the gateway shows that its archive is failing", lambda: gateway.metric("gateway_archive_failing"))
signal_custodians(signal.SIGSTOP)
check_served(gateway, batches, "from the archive all the same")
signal_custodians(signal.SIGCONT)
check(gateway.health() == 206 and call(gateway.port, "/put", b"batch")[0] == 503, "it is unwell, and refuses puts")
check_served(gateway, put_batches(fleet.gateways[0], 4), "that another gateway confirms meanwhile")

limit_files(resource.RLIM_INFINITY)
fleet.wait_until_ready([gateway])
check_served(gateway, put_batches(gateway, 4), "that is put after the recovery")
wait_for("the ledger has no gap", lambda: gateway.metric("gateway_unsure_slots") == 0)
passed()
