"""A NAT-PMP router loses requests for over a second. The node has its address all the same when it starts."""

from routers import NatPmp, is_mapped, node  # isort: skip

from harness import check, passed

NatPmp(deaf_s=1.2)
node.start()
check(is_mapped(), "the ports are mapped at the start")
passed()
