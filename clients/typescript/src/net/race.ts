// Which of several gateways to call, and which of their downloads to set aside.
//
// Downloads share the caller's link, so only one goes on for long. One that was set aside is begun again once no other
// is half as fast as it was. So a gateway that slows down holds up no call.

/** One call to the gateway with this index. */
export class Call {
  readonly end = new AbortController();
  received = 0;
  /** Its bytes at the last review, and how many of those had come since the review before. */
  reviewed = 0;
  pace = 0;

  constructor(readonly index: number) {}
}

/** The calls for one answer. */
export class Race {
  /** The gateways that have yet to be called, in order, each with its pace if it was set aside. */
  private readonly waiting: { index: number; pace: number }[];
  readonly running = new Set<Call>();

  constructor(indexes: number[]) {
    this.waiting = indexes.map((index) => ({ index, pace: Infinity }));
  }

  /** The next call to make, if the fastest download has this `pace`. */
  next(pace: number): Call | undefined {
    const at = this.waiting.findIndex((gateway) => gateway.pace > 2 * pace);
    if (at < 0) return undefined;
    const call = new Call(this.waiting.splice(at, 1)[0]!.index);
    this.running.add(call);
    return call;
  }

  /**
   * Of the downloads that have run since the last review, keeps the furthest among those that are at least half as fast
   * as the fastest. Gives its pace.
   */
  review(): number {
    for (const call of this.running) {
      [call.pace, call.reviewed] = [call.reviewed && call.received - call.reviewed, call.received];
    }
    const downloads = [...this.running]
      .filter(({ pace }) => pace > 0)
      .sort((a, b) => b.received - a.received);
    const fastest = Math.max(...downloads.map(({ pace }) => pace));
    const kept = downloads.find(({ pace }) => 2 * pace >= fastest);
    for (const call of downloads.filter((call) => call !== kept)) {
      this.running.delete(call);
      this.waiting.push(call);
      call.end.abort();
    }
    return kept?.pace ?? 0;
  }
}
