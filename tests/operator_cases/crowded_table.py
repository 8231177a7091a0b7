"""A stranger fills a newcomer's discv5 table with made-up records. The newcomer still finds the validators."""

from harness import need, passed

need(modules=["Crypto", "cryptography"])
from crowding import play

play("newcomer")
passed()
