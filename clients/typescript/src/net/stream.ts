// Following a namespace at one gateway or several (spec/rollups.md, "Namespaces").

import { type Api, ForeignDenial, HttpError, type Listing } from "./api.js";

/** The pause after every gateway has failed in turn. */
const RETRY_MS = 1000;

/**
 * Gives the listing of every slot from `from` on, each once and in order, until `signal` is aborted.
 *
 * If a gateway fails, ends its stream or leaves a slot out, the next one is asked from that slot on. It throws only if
 * all of them refuse the call itself, as with a wrong API key. The listings are the gateways' word: see `checkListing`.
 */
export async function* follow(
  gateways: Api[],
  namespace: string,
  from: bigint,
  signal?: AbortSignal,
): AsyncGenerator<Listing> {
  // A URL that has given a listing is right, so a proxy's 404 there is an outage.
  const proven = new Set<Api>();
  while (!signal?.aborted) {
    const refusals: Error[] = [];
    for (const gateway of gateways) {
      try {
        for await (const listing of gateway.stream(namespace, from, signal)) {
          if (listing.firstSlot !== from || listing.slot < from) break;
          from = listing.slot + 1n;
          proven.add(gateway);
          yield listing;
        }
      } catch (error) {
        if (
          (error instanceof ForeignDenial && !proven.has(gateway)) ||
          (error instanceof HttpError && error.isFinal)
        )
          refusals.push(error);
      }
    }
    if (refusals.length === gateways.length) throw refusals[0] ?? new Error("no gateway was given");
    if (!signal?.aborted) await new Promise((resume) => setTimeout(resume, RETRY_MS));
  }
}
