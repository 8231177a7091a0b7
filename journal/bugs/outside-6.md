# outside-6: boot records were not vetted

**Showed.** A record with no address was taken, and the doctor blamed the firewall (real). A stock discv5 boot node was left out of the table without a word (read).

**Cause.** The table takes only records with Larkspur's entry, and nothing looked at the rest.

**Fix.** A record with no address is refused at the start, by its place in the list. A stock boot node is asked directly for its records in each sweep.

**Test.** `boot_record_without_address` and `a_stock_boot_node_leads_to_the_records_that_it_has`.

**Cost.** A configuration with a useless boot record no longer starts.

**Found by.** An independent check against outside services.
