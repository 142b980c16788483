// Plays an edge's HLS so that every screen shows the same picture at the same moment.
//
// Left alone, a player stays wherever it started, and falls back at each hiccup. Here the edge says
// which date belongs on the screen, and the playlist says which picture has that date. A player
// that is far from it seeks or waits, and one that is near changes its speed until it is there.
//
// Some encoders send sound a third of a second after its pictures, which may leave it no time to
// arrive, and any encoder may do so once. So a muted screen does without the sound and stays in step.
// One with sound waits for it, by as much as the edge says, so that all such screens wait alike.
//
// In open groups, the pictures after a keyframe may name some from before it. Chromium's decoder then
// fails if it starts there, which each seek makes it do. So after such a failure the player tries
// other keyframes, and catches up by speed alone. It also does that with intra refresh, where each seek
// would have the picture build up anew.
//
// Times in the media are in seconds, and dates and timers in ms.

import { canPlayPictures, canPlaySound, nameOfPictures } from "./codecs.js";
import { FeedClock } from "./feed-clock.js";
import { intercept } from "./intercept.js";
import { markRecoveryPoints } from "./intra-refresh.js";
import { leaveOutSound, overlookSoundCodecs, timeMpegAudio } from "./sound.js";
import { CAPTION_LABELS, keepUpWithCaptions, loaderWithout, showCaptions } from "./tracks.js";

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
const STANDS_AFTER_MS = 300;
/** How much stays in the buffer from before the newest keyframe. */
const KEPT_BEHIND = 10;
/** A keyframe that is no further ahead is reached by loading on, without a seek. */
const LOADS_ON_FOR = 1;

/** The feed does not wait, so a request is repeated soon, however often it has failed. */
function insistent(/** @type {number} */ patience) {
  const retry = { maxNumRetry: 24, retryDelayMs: 20, maxRetryDelayMs: 300 };
  return { default: { maxTimeToFirstByteMs: patience, maxLoadTimeMs: 20_000, timeoutRetry: retry, errorRetry: retry } };
}

export class InStep {
  /** @type {Hls | undefined} */
  hls;
  /** How far the picture is behind where it should be, in seconds. */
  late = 0;
  /** The browser could not play the sound when it was last turned on, so the player muted it. */
  soundFailed = false;
  /** Set it to one of `languages`. While the feed lacks that, its first is played. */
  language = "";
  /** Set it to one of `captionChannels`, or to nothing. */
  captions = "";

  #Hls;
  #video;
  #url;
  #clock;
  #timer;
  /** Where each segment's first picture is in the media, and its date. Oldest first. @type {{time: number, date: number}[]} */
  #anchors = [];
  /** The names of the feeds that could be played when hls.js was last started, unless the edge has since had none. @type {string[]} */
  #openedFor = [];
  /** Feeds' pictures that the decoder has turned down, though the browser had said that it has one. @type {Set<string>} */
  #turnedDown = new Set();
  /** The names of the listed parts at which the decoder can start. @type {Set<string | undefined>} */
  #starts = new Set();
  #hasSound = false;
  #openedLanguage = "";
  #reopenAt = 0;
  /** The name of the part that was loaded last, until it is no longer the last that the edge lists. @type {string | undefined} */
  #lastPart;
  /** The number of the segment that hls.js last began to load. */
  #segment = NaN;
  #hasFailed = false;
  /** How often the pictures' decoder has failed. */
  #failures = 0;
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
    this.#url.searchParams.set("soonest", "1");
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

  /** The names of the codecs for want of which there are no pictures, or no sound though it was asked for. */
  get lacks() {
    const list = (/** @type {string[]} */ names) => [...new Set(names)].join(" or ");
    const { feeds } = this.#clock;
    const wantsSound = this.soundFailed || feeds.every((feed) => feed.video === "" && !canPlaySound(feed));
    return {
      pictures: this.#playable.length === 0 ? list(feeds.map(nameOfPictures)) : "",
      sound: wantsSound ? list(feeds.map((feed) => feed.sound).filter(Boolean)) : "",
    };
  }

  /** The names of the feed's sound tracks, such as "eng" and "fra", if it has several. */
  get languages() {
    return [...new Set(this.#clock.feeds.flatMap((feed) => feed.languages ?? []).map((track) => track.name))];
  }

  /** hls.js reads only those of CEA-608. */
  get captionChannels() {
    return ["CC1", "CC3"].filter((channel) => this.#clock.feeds.some((feed) => feed.captions?.includes(channel)));
  }

  /** By how much a screen with sound must be later than the others. */
  get waitForSound() {
    const lag = Math.max(0, ...this.#clock.feeds.map((feed) => feed.sound_lag_ms / 1000));
    return Math.max(0, lag + SOUND_NEEDS - this.#clock.delay / 1000);
  }

  get #playable() {
    return this.#clock.feeds.filter((feed) => canPlayPictures(feed) && !this.#turnedDown.has(nameOfPictures(feed)));
  }

  /** The name of the feed that hls.js is loading. */
  get #loading() {
    return this.hls?.loadLevelObj?.uri.match(/\/feeds\/([^/]+)\/[^?]*\?rendition/)?.[1] ?? this.#openedFor.at(0);
  }

  /** The PIDs of the languages that were not chosen, in the feed that `url` is of. */
  #otherLanguages(/** @type {string} */ url) {
    const { feeds } = this.#clock;
    const tracks = (feeds.find(({ name }) => url.includes(`/feeds/${name}/`)) ?? feeds.at(0))?.languages ?? [];
    const others = tracks.filter((track) => track.name !== this.#openedLanguage);
    return others.length < tracks.length ? others.map((track) => track.pid) : [];
  }

  get #refreshes() {
    return this.#clock.feeds.some((feed) => feed.intra_refresh);
  }

  #open() {
    this.#openedFor = this.#playable.map((feed) => feed.name);
    this.hls?.destroy();
    this.#hasFailed = false;
    this.#openedLanguage = this.language;
    this.#anchors = [];
    this.#segment = NaN;
    this.#lastPart = undefined;
    this.#reopenAt = performance.now() + REOPEN_AFTER_MS;
    const hls = (this.hls = new this.#Hls({
      liveSyncDuration: this.#clock.delay / 1000,
      liveSyncOnStallIncrease: 0,
      manifestLoadPolicy: insistent(1500),
      playlistLoadPolicy: insistent(1500),
      fragLoadPolicy: insistent(1500),
      fLoader: loaderWithout(this.#Hls, (url) => this.#otherLanguages(url)),
      ...CAPTION_LABELS,
    }));
    const { Events } = this.#Hls;
    this.#allowForRefresh(hls);
    this.#goByKeyframes(hls);
    overlookSoundCodecs(hls, Events);
    keepUpWithCaptions(hls, Events);
    (this.#hasSound ? timeMpegAudio : leaveOutSound)(hls, Events);
    // Parts that are already there are loaded in a row, and only the last of them is reported parsed.
    let opensSegment = false;
    hls.on(Events.FRAG_LOADING, (_, { frag, part }) => {
      opensSegment = !part?.index;
      // When hls.js loads a segment's start again, it puts that after what it has of the segment, which moves all later pictures.
      if (opensSegment && frag.sn === this.#segment) /** @type {any} */ (hls).streamController.resetTransmuxer();
      this.#segment = Number(frag.sn);
    });
    hls.on(Events.FRAG_PARSED, (_, { frag, part }) => this.#study(frag, part, opensSegment));
    hls.on(Events.FRAG_BUFFERED, (_, { part }) => {
      this.#lastPart = part?.relurl;
      this.#putOffReopening();
    });
    hls.on(Events.ERROR, (_, { fatal, type }) => {
      if (type === this.#Hls.ErrorTypes.NETWORK_ERROR) this.#clock.askSoon();
      if (!fatal) return;
      // A pause of the feed explains no other error.
      if (type !== this.#Hls.ErrorTypes.NETWORK_ERROR) this.#lastPart = undefined;
      this.#reopenSoon();
    });
    hls.loadSource(this.#url.href);
    hls.attachMedia(this.#video);
  }

  /** hls.js takes every segment to open with a keyframe, which some do not if groups are very long. */
  #goByKeyframes(/** @type {Hls} */ hls) {
    let isFirst = true;
    intercept(hls, (event, /** @type {{details: import("hls.js").LevelDetails}} */ data) => {
      if (event !== this.#Hls.Events.LEVEL_LOADED) return;
      const { details } = data;
      const parts = details.partList ?? [];
      const openings = parts.filter((part) => part.index === 0 && !part.gap);
      const starts = openings.filter((part) => part.independent || this.#refreshes);
      const usual = details.edge - this.#clock.delay / 1000;
      const newest = starts.findLastIndex((part) => part.start <= usual);
      // When a keyframe is dropped from the buffer, the browser drops all pictures that depend on it.
      hls.config.backBufferLength = newest < 0 ? Infinity : KEPT_BEHIND + usual - starts[newest].start;
      const start = starts.at(Math.max(0, newest - (this.#failures % KEYFRAMES_TRIED)));
      const isUsual = start === starts[newest] && starts.at(-1) === openings.at(-1);
      if (isFirst && start && !isUsual && details.live) details.startTimeOffset = start.start + 0.05;
      isFirst = false;
      // Unless it has just loaded the part before, hls.js loads only a part that is independent.
      for (const part of openings) Object.assign(part, { independent: true });
      this.#starts = new Set(starts.map((part) => part.relurl));
      hls.config.forceKeyFrameOnDiscontinuity = !this.#refreshes;
    });
  }

  #allowForRefresh(/** @type {Hls} */ hls) {
    const { Events } = this.#Hls;
    let isH264 = false;
    intercept(hls, (event, data) => {
      if (event === Events.BUFFER_CODECS && data.video) isH264 = data.video.codec?.startsWith("avc");
      if (event === Events.BUFFER_APPENDING && data.type === "video" && isH264 && this.#refreshes) markRecoveryPoints(data.data);
    });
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
      const feed = this.#clock.feeds.find(({ name }) => name === this.#loading);
      if (feed && /NOT_SUPPORTED/.test(this.#video.error.message)) this.#turnedDown.add(nameOfPictures(feed));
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

  /** Starts hls.js afresh when it is stuck, or when what it should play has changed. */
  #keepOpen(/** @type {number} */ now) {
    const video = this.#video;
    const playable = this.#playable;
    if (playable.length === 0) {
      // A picture that still moves has got through whatever the edge's answer did not.
      if (now > this.#movedAt + STANDS_AFTER_MS) this.#openedFor = [];
      return;
    }
    if (!video.muted && playable.every((feed) => feed.sound !== "" && !canPlaySound(feed))) this.soundFailed = video.muted = true;
    const isOverdue = now >= this.#reopenAt;
    const isWithdrawn = this.#openedFor.some((name) => name === this.#loading && !playable.some((feed) => feed.name === name));
    const hasOtherFeeds = isWithdrawn || playable.some((feed) => !this.#openedFor.includes(feed.name));
    const hasOtherSound = video.muted === this.#hasSound || (this.#hasSound && this.language !== this.#openedLanguage);
    if (hasOtherFeeds || hasOtherSound || (isOverdue && (!this.#lastPart || this.#hasFailed))) {
      this.#hasSound = !video.muted;
      this.soundFailed &&= video.muted;
      this.#open();
    } else if (isOverdue) {
      this.#lookForNews();
    }
  }

  #steer() {
    const video = this.#video;
    const now = performance.now();
    const date = this.#clock.dateAt(now);
    if (date === undefined) return;
    this.#keepOpen(now);
    showCaptions(video, this.captions);
    const time = video.currentTime;
    if (time > this.#lastTime && time < this.#lastTime + 1 && !video.seeking && !video.paused) this.#movedAt = now;
    this.#lastTime = time;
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
    const keyframes = ahead.filter((part) => this.#starts.has(part.relurl));
    const next = keyframes.findLast((part) => part.start <= wanted) ?? keyframes.at(0);
    const target = next && next.start + 0.05;
    if (target === undefined || Math.abs(target - time) < 0.01) return;
    // A seek breaks off what is being loaded, which costs more than a few parts do.
    const isBeingLoaded = next?.fragment.sn === this.#segment && time === 0;
    if (isBeingLoaded || (canLoadOn && (this.#avoidsSeeks || target < loadedUntil + LOADS_ON_FOR))) return;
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
