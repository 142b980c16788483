// Which moment of the feed belongs on every screen now. It is asked of an edge, since the viewer's
// own date may be wrong by any amount.

/** How far this device's oscillator may stray, so how fast an answer ages. */
const DRIFT = 100e-6;
/** Answers vary with the network's queues, so the quickest of several is taken. */
const FIRST_ANSWERS = 8;
const ASK_EVERY_MS = 5000;
const RETRY_MS = 300;
const GIVE_UP_MS = 1500;

export class FeedClock {
  /** How far screens are behind the edges, in ms. */
  delay = 0;
  /** The edge does not take the token. */
  refused = false;

  #url;
  /** @type {{offset: number, error: number, at: number} | undefined} */
  #best;
  #answers = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #stopped = false;

  /** @param {URL} url An edge's `time`. */
  constructor(url) {
    this.#url = url;
    this.#ask();
  }

  /**
   * A date as playlists give them, in ms. Undefined until an edge has answered.
   * @param {number} time As performance.now() counts it.
   */
  dateAt(time) {
    return this.#best && time + this.#best.offset - this.delay;
  }

  stop() {
    this.#stopped = true;
    clearTimeout(this.#timer);
  }

  async #ask() {
    const asked = performance.now();
    let pause = RETRY_MS;
    try {
      const response = await fetch(this.#url, { cache: "no-store", signal: AbortSignal.timeout(GIVE_UP_MS) });
      const answered = performance.now();
      this.refused = response.status === 401;
      if (response.ok) this.#take(await response.json(), asked, answered);
      if (this.refused || response.ok) pause = response.ok && this.#answers < FIRST_ANSWERS ? 20 : ASK_EVERY_MS;
    } catch {
      // The last answer holds meanwhile.
    }
    if (!this.#stopped) this.#timer = setTimeout(() => this.#ask(), pause);
  }

  /**
   * @param {{due_ms: number, delay_ms: number}} answer
   * @param {number} asked
   * @param {number} answered
   */
  #take(answer, asked, answered) {
    const fresh = { offset: answer.due_ms - (asked + answered) / 2, error: (answered - asked) / 2, at: answered };
    const old = this.#best ?? { ...fresh, error: Infinity };
    const oldError = old.error + (answered - old.at) * DRIFT;
    // The latency was changed, or this device has slept. Two edges may differ by a frame.
    const hasJumped = Math.abs(fresh.offset - old.offset) > fresh.error + oldError + 17;
    if (hasJumped || fresh.error < oldError) this.#best = fresh;
    this.#answers = hasJumped ? 1 : this.#answers + 1;
    this.delay = answer.delay_ms;
  }
}
