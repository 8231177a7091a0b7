"""A stranger fills the discv5 table of a boot node that is no validator. A newcomer still finds the validators."""

from harness import need, passed

need(modules=["Crypto", "cryptography"])
from crowding import play

play("boot")
passed()
