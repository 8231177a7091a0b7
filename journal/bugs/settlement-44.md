# settlement-44: a repeated put never settles in a new contract

**Showed.** A payload was put, the term changed, a contract was deployed, and the same bytes were put again. That put got 200 with the old slot's commitment, whose root the contract can never take (real). The relay of that payload fails at once and says why. A running relay says nothing.

**Cause.** Two promises conflict. A repeat within half an hour must give the same commitment, and a confirmed put must settle. [settlement-20](settlement-20.md) ended only Nitro's wait.

**Fix.** No contract is deployed with such a term. A gateway says of each term whether a repeat can still be confirmed before it. By default `deploy` then goes back to the last term of which that is not so.
It refuses a younger one that is named, and says which to name. If the earlier term's handover has no certificate, it refuses until the half hour is over, since that contract would halt at once.
A put with `?after=SLOT` asks for a fresh copy, which settles in any live contract.

`deploy` does not go back to a term that expires within 20 minutes, or that the gateway does not know. A repeat from such a term, or one for a contract that was deployed by other means, needs `?after`.

**Rejected,** by reading:

- To publish a repeat again in each new term would publish twice whenever a client retries across a change of term.
- To do so only once the contract has passed the slot's term needs the gateway to know the contract. It has only the word of whoever calls `terms/N?newest=true`, and there may be several contracts.
- The relay cannot settle it another way. The contract takes no root from before its first term, whoever signs it.
- A running relay cannot even warn, since a repeat leaves nothing that tells it from the first put.
- To go back from a term that `--term-id` vouches for. Anybody can make up a term that hands over to it. Without that option the gateway's word is taken anyway.

**Cost.** A contract that is deployed in a term's first half hour begins with the term before, whose roots its relay then pays for.

**Test.** The case `settlement_of_a_repeat`, and the two stories `a_new_contract_…` of the relay.

**Found by.** A tester, on real processes.
