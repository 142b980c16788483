// Plays an edge's HLS so that every screen shows the same picture at the same moment.
//
// Left alone, a player stays wherever it started, and falls back at each hiccup. Here the edge says
// which date belongs on the screen, and the playlist says which picture has that date. A player
// that is far from it seeks or waits, and one that is near changes its speed until it is there.
//
// Some encoders send sound a third of a second after its pictures, which may leave it no time to
// arrive, and any encoder may do so once. So a muted screen does without the sound and stays in step.
// One with sound waits for it.
//
// In open groups, the pictures after a keyframe may name some from before it. Chromium's decoder then
// fails if it starts there, which each seek makes it do. So after such a failure the player tries
// other keyframes, and catches up by speed alone. It also does that with intra refresh, where each seek
// would have the picture build up anew.
//
// Times in the media are in seconds, and dates and timers in ms.

import { FeedClock } from "./feed-clock.js";
import { markRecoveryPoints } from "./intra-refresh.js";

/** @typedef {import("hls.js").default} Hls */

const STEER_EVERY_MS = 20;
/** Later than this it seeks, and earlier than this it waits. */
const SEEK_WHEN_LATE = 0.15;
const WAIT_WHEN_EARLY = 0.08;
/** On a slow device a seek itself makes it late, so speed must make up for that. */
const SEEK_EVERY_MS = 1500;
/** The speed is set to make up the difference in this time. */
const CATCH_UP_IN = 0.3;
const LATES_AVERAGED = 8;
const MOST_SPEED_CHANGE = 0.25;
/** In place of a seek. */
const MOST_SPEED = 8;
/** The newest keyframe and those before it, as far as any playlist reaches. */
const KEYFRAMES_TRIED = 3;
/** A change of speed can be heard, so it begins only outside the first, and ends inside the second. */
const [LOOSE, TIGHT] = [0.005, 0.0015];
/** From an edge to the loudspeaker: a part's length, two round trips, and what a browser reads ahead. */
const SOUND_NEEDS = 0.43;
/** hls.js is started afresh if it brings nothing for so long, unless there is nothing to bring. */
const REOPEN_AFTER_MS = 4000;
const REOPEN_AFTER_FAILURE_MS = 300;

/** The feed does not wait, so a request is repeated soon, however often it has failed. */
function insistent(/** @type {number} */ patience) {
  const retry = { maxNumRetry: 24, retryDelayMs: 20, maxRetryDelayMs: 300 };
  return { default: { maxTimeToFirstByteMs: patience, maxLoadTimeMs: 20_000, timeoutRetry: retry, errorRetry: retry } };
}

/** hls.js has no setting for this, so the sound is taken out of the events that carry it to the buffers. */
function leaveOutSound(/** @type {Hls} */ hls, /** @type {typeof import("hls.js").Events} */ events) {
  const trigger = hls.trigger.bind(hls);
  let hasPictures = false;
  let header = "";
  hls.trigger = (event, /** @type {any} */ data) => {
    if (event === events.BUFFER_CODECS && data.video) [data, hasPictures] = [{ video: data.video }, true];
    if (!hasPictures) return trigger(event, data);
    // When sound first turns up, the pictures' header is sent again, and they would then wait for a keyframe.
    if (event === events.BUFFER_RESET) header = "";
    if (event === events.BUFFER_APPENDING && data.type === "video" && String.fromCharCode(...data.data.subarray(4, 8)) === "ftyp") {
      if (header === data.data.join()) return true;
      header = data.data.join();
    }
    if (event === events.FRAG_PARSED) for (const piece of [data.frag, data.part ?? data.frag]) piece.elementaryStreams.audio = null;
    return (event === events.BUFFER_APPENDING && data.type === "audio") || trigger(event, data);
  };
}

/** By how much a feed's sound has come after its pictures, in the last half minute. */
class SoundLag {
  most = 0;
  /** @type {number[]} */
  #lags = [];
  #pictureEnd = NaN;
  #soundEnd = NaN;

  /**
   * For each part in turn. Some have no sound at all.
   * @param {{startPTS: number, endPTS: number}} pictures
   * @param {{endPTS: number} | null} sound
   */
  note(pictures, sound) {
    const follows = Math.abs(pictures.startPTS - this.#pictureEnd) < 0.15;
    this.#pictureEnd = pictures.endPTS;
    this.#soundEnd = sound?.endPTS ?? (follows ? this.#soundEnd : NaN);
    const lag = this.#pictureEnd - this.#soundEnd;
    // More is a hole in the sound, which no waiting fills.
    if (!(lag < 1)) return;
    this.#lags = [...this.#lags.slice(-150), lag];
    this.most = Math.max(...this.#lags);
  }
}

export class InStep {
  /** @type {Hls | undefined} */
  hls;
  /** How far the picture is behind where it should be, in seconds. */
  late = 0;
  /** The browser could not decode the sound when it was last turned on, so the player muted it. */
  soundFailed = false;

  #Hls;
  #video;
  #url;
  #clock;
  #timer;
  /** Where each segment's first picture is in the media, and its date. Oldest first. @type {{time: number, date: number}[]} */
  #anchors = [];
  #soundLag = new SoundLag();
  #hasSound = false;
  #reopenAt = 0;
  /** The name of the part that was loaded last, until it is no longer the last that the edge lists. @type {string | undefined} */
  #lastPart;
  #hasFailed = false;
  /** How often the pictures' decoder has failed. */
  #failures = 0;
  /** The newest segment opens with no keyframe. */
  #refreshes = false;
  /** @type {number[]} */
  #lates = [];
  #soughtAt = -Infinity;
  #movedAt = -Infinity;
  #lastTime = 0;
  #onError = () => this.#noteFailure();

  /**
   * @param {typeof import("hls.js").default} Hls
   * @param {HTMLVideoElement} video It is played, paused and sought from here on. Mute it, or it may not start.
   * @param {string} url An edge's `live.m3u8`, also through a CDN.
   */
  constructor(Hls, video, url) {
    this.#Hls = Hls;
    this.#video = video;
    this.#url = new URL(url, location.href);
    this.#clock = new FeedClock(new URL("time", this.#url));
    video.addEventListener("error", this.#onError);
    this.#timer = setInterval(() => this.#steer(), STEER_EVERY_MS);
  }

  /** @returns {"playing" | "waiting" | "refused"} */
  get state() {
    if (performance.now() < this.#movedAt + 1500) return "playing";
    return this.#clock.refused ? "refused" : "waiting";
  }

  stop() {
    clearInterval(this.#timer);
    this.#video.removeEventListener("error", this.#onError);
    this.#clock.stop();
    this.hls?.destroy();
  }

  /** By how much a screen with sound must be later than the others. */
  get waitForSound() {
    return Math.max(0, this.#soundLag.most + SOUND_NEEDS - this.#clock.delay / 1000);
  }

  #open() {
    const goesBack = (this.#failures % KEYFRAMES_TRIED) * (this.hls?.latestLevelDetails?.averagetargetduration ?? 0);
    this.hls?.destroy();
    this.#hasFailed = false;
    this.#anchors = [];
    this.#lastPart = undefined;
    this.#reopenAt = performance.now() + REOPEN_AFTER_MS;
    const hls = (this.hls = new this.#Hls({
      liveSyncDuration: this.#clock.delay / 1000 + goesBack,
      liveSyncOnStallIncrease: 0,
      backBufferLength: 10,
      manifestLoadPolicy: insistent(1500),
      playlistLoadPolicy: insistent(1500),
      fragLoadPolicy: insistent(1500),
    }));
    const { Events } = this.#Hls;
    this.#allowForRefresh(hls);
    if (!this.#hasSound) leaveOutSound(hls, Events);
    // Parts that are already there are loaded in a row, and only the last of them is reported parsed.
    let opensSegment = false;
    hls.on(Events.FRAG_LOADING, (_, { part }) => (opensSegment = !part?.index));
    hls.on(Events.FRAG_PARSED, (_, { frag, part }) => this.#study(frag, part, opensSegment));
    hls.on(Events.FRAG_BUFFERED, (_, { part }) => {
      this.#lastPart = part?.relurl;
      this.#putOffReopening();
    });
    hls.on(Events.ERROR, (_, { fatal, type }) => {
      if (!fatal) return;
      // A pause of the feed explains no other error.
      if (type !== this.#Hls.ErrorTypes.NETWORK_ERROR) this.#lastPart = undefined;
      this.#reopenSoon();
    });
    hls.loadSource(this.#url.href);
    hls.attachMedia(this.#video);
  }

  #allowForRefresh(/** @type {Hls} */ hls) {
    const { Events } = this.#Hls;
    let isH264 = false;
    const study = (/** @type {import("hls.js").LevelDetails} */ details) => {
      const openings = details.partList?.filter((part) => part.index === 0 && !part.gap) ?? [];
      if (openings.length > 0) this.#refreshes = !openings.at(-1)?.independent;
      hls.config.forceKeyFrameOnDiscontinuity = !this.#refreshes;
      if (this.#refreshes) for (const part of openings) Object.assign(part, { independent: true });
    };
    // A listener would come after those that load and append.
    const trigger = hls.trigger.bind(hls);
    hls.trigger = (event, /** @type {any} */ data) => {
      if (event === Events.LEVEL_LOADED) study(data.details);
      if (event === Events.BUFFER_CODECS && data.video) isH264 = data.video.codec?.startsWith("avc");
      if (event === Events.BUFFER_APPENDING && data.type === "video" && isH264 && this.#refreshes) markRecoveryPoints(data.data);
      return trigger(event, data);
    };
  }

  get #avoidsSeeks() {
    return this.#failures > 0 || this.#refreshes;
  }

  #putOffReopening() {
    if (!this.#hasFailed) this.#reopenAt = performance.now() + REOPEN_AFTER_MS;
  }

  /** In a pause of the feed, a fresh player could only start before the picture that is on the screen. */
  async #lookForNews() {
    const { hls } = this;
    const had = this.#lastPart;
    this.#reopenAt = performance.now() + REOPEN_AFTER_MS;
    const playlist = await fetch(this.#url, { cache: "no-store", signal: AbortSignal.timeout(1500) })
      .then((answer) => answer.text())
      .catch(() => "");
    if (hls !== this.hls || had !== this.#lastPart) return;
    const newest = [...playlist.matchAll(/^#EXT-X-PART:.*URI="(.*?)"/gm)].at(-1)?.[1];
    if (newest !== had) this.#lastPart = undefined;
    this.#reopenSoon();
  }

  #reopenSoon() {
    this.#reopenAt = Math.min(this.#reopenAt, performance.now() + REOPEN_AFTER_FAILURE_MS);
  }

  /** Browsers say which decoder failed only in their message. */
  #noteFailure() {
    if (this.#hasFailed || !this.#video.error) return;
    this.#hasFailed = true;
    if (this.#hasSound && /audio/i.test(this.#video.error.message)) {
      this.soundFailed = this.#video.muted = true;
    } else {
      ++this.#failures;
      this.#reopenSoon();
    }
  }

  /**
   * hls.js's own `playingDate` counts from a segment's first sound or picture, whichever it has seen.
   * @param {import("hls.js").Fragment} segment
   * @param {import("hls.js").Part | null} part
   * @param {boolean} opensSegment
   */
  #study(segment, part, opensSegment) {
    const { video, audio } = (part ?? segment).elementaryStreams;
    if (video) this.#soundLag.note(video, audio);
    const first = segment.elementaryStreams.video ?? segment.elementaryStreams.audio;
    const date = segment.programDateTime;
    if (!first || date === null || !opensSegment) return;
    // To fill a small hole, hls.js moves the picture after it back.
    const moved = part ? first.endDTS - first.startDTS - (part.fragOffset + part.duration) : 0;
    const time = first.startPTS + (moved > 0.05 ? moved : 0);
    this.#anchors = [...this.#anchors.filter((older) => older.date < date).slice(-100), { time, date }];
  }

  /** Where in the media `date` is. In a pause of the feed, that is where it goes on. */
  #timeOf(/** @type {number} */ date) {
    const next = this.#anchors.findIndex((anchor) => anchor.date > date);
    const anchor = this.#anchors.at(next === 0 ? 0 : Math.max(next, 0) - 1);
    if (!anchor) return undefined;
    return Math.min(anchor.time + (date - anchor.date) / 1000, next > 0 ? this.#anchors[next].time : Infinity);
  }

  /** The buffered stretch that holds `time`, or else the first after it. */
  #stretchFrom(/** @type {number} */ time) {
    const { buffered } = this.#video;
    for (let index = 0; index < buffered.length; ++index) {
      if (buffered.end(index) > time) return { start: buffered.start(index), end: buffered.end(index) };
    }
    return undefined;
  }

  #steer() {
    const video = this.#video;
    const now = performance.now();
    const date = this.#clock.dateAt(now);
    if (date === undefined) return;
    const isOverdue = now >= this.#reopenAt;
    if (isOverdue && this.#lastPart && !this.#hasFailed) {
      this.#lookForNews();
    } else if (isOverdue || video.muted === this.#hasSound) {
      this.#hasSound = !video.muted;
      this.soundFailed &&= video.muted;
      this.#open();
    }
    const time = video.currentTime;
    if (time !== this.#lastTime) [this.#lastTime, this.#movedAt] = [time, now];
    const wanted = this.#timeOf(date - (this.#hasSound ? 1000 * this.waitForSound : 0));
    if (wanted === undefined) return;
    this.late = wanted - time;

    const stretch = this.#stretchFrom(wanted);
    if (!stretch) return this.#skipAhead(wanted);
    const isElsewhere = time < stretch.start - 0.01 || time > stretch.end;
    const isLate = !this.#avoidsSeeks && this.late > (now > this.#soughtAt + SEEK_EVERY_MS ? SEEK_WHEN_LATE : 1);
    if (isElsewhere || isLate || this.late < -1) {
      this.#seek(Math.max(stretch.start, wanted));
      this.#soughtAt = now;
    } else if (this.late < (video.paused ? -0.02 : -WAIT_WHEN_EARLY)) {
      video.pause();
    } else if (video.paused) {
      // If the browser refuses, it is asked again at the next turn.
      video.play().catch(() => {});
    } else {
      return this.#setSpeed();
    }
    this.#lates = [];
  }

  /**
   * With nothing to show, it goes to the keyframe that is needed first. hls.js would load all that
   * lies between, and after a gap it would wait for a whole segment.
   * @param {number} wanted
   */
  #skipAhead(wanted) {
    const time = this.#video.currentTime;
    const loadedUntil = this.#stretchFrom(time)?.end ?? time;
    const parts = this.hls?.latestLevelDetails?.partList ?? [];
    const ahead = parts.filter((part) => part.start > loadedUntil + 0.1);
    const canLoadOn = time > 0 && ahead.length < parts.length && !parts.some((part) => part.gap && part.end > loadedUntil);
    if (this.#avoidsSeeks && canLoadOn) return;
    const keyframes = ahead.filter((part) => part.independent && !part.gap);
    const next = keyframes.findLast((part) => part.start <= wanted) ?? keyframes.at(0);
    const target = next && next.start + 0.05;
    if (target === undefined || Math.abs(target - time) < 0.01) return;
    this.#video.pause();
    this.#seek(target);
    // Once it has met a gap, a seek alone does not get it to load. Its public startLoad() would also
    // put off the next playlist by a whole segment.
    /** @type {any} */ (this.hls).streamController.startLoad(target, true);
    this.#putOffReopening();
  }

  #seek(/** @type {number} */ time) {
    if (Math.abs(time - this.#video.currentTime) > 0.01) this.#video.currentTime = time;
  }

  #setSpeed() {
    const video = this.#video;
    // Firefox gives its time in steps of 40 ms, so only a mean tells how late it is.
    this.#lates = [...this.#lates.slice(1 - LATES_AVERAGED), this.late];
    const mean = this.#lates.reduce((sum, one) => sum + one) / this.#lates.length;
    const isInStep = Math.abs(mean) < (video.playbackRate === 1 ? LOOSE : TIGHT);
    const change = Math.min(MOST_SPEED_CHANGE, Math.ceil((100 * Math.abs(mean)) / CATCH_UP_IN) / 100);
    const rushes = this.#avoidsSeeks && this.late > SEEK_WHEN_LATE;
    const speed = rushes ? Math.min(MOST_SPEED, Math.ceil(1 + this.late / CATCH_UP_IN)) : isInStep ? 1 : 1 + Math.sign(mean) * change;
    if (speed !== video.playbackRate) video.playbackRate = speed;
  }
}
