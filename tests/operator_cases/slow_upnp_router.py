"""A UPnP router takes two seconds to answer a search, and grants only permanent mappings."""

from routers import Upnp, is_mapped, node  # isort: skip

from harness import check, passed, wait_for

Upnp.start()
node.start()
wait_for("the node uses the router", is_mapped, 60)
check(Upnp.mappings == {"9300", "9301"}, "both its ports are mapped")
node.process.terminate()
check(node.process.wait() == 0, "it stops")
check(not Upnp.mappings, "and leaves no mapping behind")
passed()
