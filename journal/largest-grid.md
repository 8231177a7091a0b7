# 128 MiB a slot

**The problem.** A grid of side 1,024 has 256 lanes of four columns, which overflow a lane's byte and halve the custodians of a band.
Larger cells fit no datagram.

| Part | At 512 | At 1,024 | Why |
|---|---|---|---|
| Lane | 4 columns, 2 strands a row | 8 columns, 4 strands a row | A piece stays 1 KiB, a strand 64 KiB, and there are still 128 lanes. |
| Fingerprint | 43 pairs | 77 pairs | There are under 2^1019 sets of 513 columns, and each pair gives 15 bits. With 43 the bound says nothing; 77 give 2^-136 (derived). |
| Manifest | 55 KB | 144 KB | |
| Strands | 4,096, eight times those needed | 8,192, four times | A bit for each must fit one datagram. With 35% honest, a builder needs 6,508 (derived). It refuses a `colluders_max` above 0.67. |
| An entry of a `Want` | 2 bytes | 3, if the list needs it | Twelve bits name only 4,096 strands, and the encoder would have panicked on a higher one. |
| Repair from one mate | 32 pieces | 128 | In proportion to the lane. |

Changing the lane's width for every grid would have been five lines, and would have broken every running network. Three-byte entries for every grid
would have made every list half as long again. Both follow the side instead, and the vectors of smaller grids are unchanged.

The figures are in [earlier-figures.md](earlier-figures.md#other-timings-and-128-mib). The manifest is now what a member waits for longest: 1,211 of the
slowest members' 1,795 ms (simulated).

**What it does not do.** At this size a member passes by count. To hold 128 MiB by the deadline it would need four times the downlink that 32 MiB take,
and custodians four times the uplink (derived). So home links carry it only where the honest validators make a count by themselves, as they do with a
`colluders_max` of 0.34.
