// Which moment of the feed belongs on every screen now. It is asked of an edge, since the viewer's
// own date may be wrong by any amount. The edge's answer also says which feeds it offers, and what
// is in them.

/**
 * A track's name is empty if there is none, and its codec if that is unknown.
 * @typedef {{name: string, video: string, video_codec: string, intra_refresh: boolean,
 *   sound: string, sound_codec: string, sound_lag_ms: number,
 *   languages?: {name: string, pid: number}[], captions?: string[]}} Feed
 */

/** How far this device's oscillator may stray, so how fast an answer ages. */
const DRIFT = 100e-6;
/** Answers vary with the network's queues, so the quickest of several is taken. */
const FIRST_ANSWERS = 8;
const ASK_EVERY_MS = 5000;
const RETRY_MS = 200;
const GIVE_UP_MS = 1500;

export class FeedClock {
  /** How far screens are behind the edges, in ms. */
  delay = 0;
  /** The edge does not take the token. */
  refused = false;
  /** Those that can be played now. There are none while the edge is down or has no playlist. @type {Feed[]} */
  feeds = [];

  #url;
  /** @type {{offset: number, error: number, at: number} | undefined} */
  #best;
  #answers = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #askedAt = 0;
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

  /** For when something has gone wrong that the edge may explain. */
  askSoon() {
    if (this.#timer !== undefined) this.#askIn(this.#askedAt + RETRY_MS - performance.now());
  }

  stop() {
    this.#stopped = true;
    clearTimeout(this.#timer);
  }

  #askIn(/** @type {number} */ pause) {
    clearTimeout(this.#timer);
    if (!this.#stopped) this.#timer = setTimeout(() => this.#ask(), pause);
  }

  async #ask() {
    const asked = (this.#askedAt = performance.now());
    this.#timer = undefined;
    try {
      const response = await fetch(this.#url, { cache: "no-store", signal: AbortSignal.timeout(GIVE_UP_MS) });
      const answered = performance.now();
      this.refused = response.status === 401;
      const answer = response.ok ? await response.json() : undefined;
      this.feeds = answer?.feeds ?? [];
      if (answer) this.#take(answer, asked, answered);
    } catch (error) {
      // The last date holds meanwhile. A slow line says nothing of the edge.
      if (/** @type {Error} */ (error).name !== "TimeoutError") this.feeds = [];
      return this.#askIn(RETRY_MS);
    }
    if (this.refused) return this.#askIn(ASK_EVERY_MS);
    this.#askIn(this.feeds.length === 0 ? RETRY_MS : this.#answers < FIRST_ANSWERS ? 20 : ASK_EVERY_MS);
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
