// Whether this browser can play a feed's tracks. That takes both hls.js, which unpacks only a few
// formats from a transport stream, and the browser's decoders.

/** @typedef {import("./feed-clock.js").Feed} Feed */

/** The ways in which hls.js can hand each sound to the browser. @type {Record<string, string[] | undefined>} */
const SOUND_TYPES = {
  AAC: ['audio/mp4; codecs="mp4a.40.2"'],
  "AC-3": ['audio/mp4; codecs="ac-3"'],
  "MPEG audio": ["audio/mpeg", 'audio/mp4; codecs="mp3"'],
};
SOUND_TYPES.MP2 = SOUND_TYPES.MP3 = SOUND_TYPES["MPEG audio"];

/** @type {Map<string, boolean>} */
const answers = new Map();

function isSupported(/** @type {string} */ type) {
  const source = globalThis.MediaSource ?? /** @type {any} */ (globalThis).ManagedMediaSource;
  if (!answers.has(type)) answers.set(type, source.isTypeSupported(type));
  return answers.get(type) === true;
}

export const canPlaySound = (/** @type {Feed} */ feed) => (SOUND_TYPES[feed.sound] ?? []).some(isSupported);

/** A feed whose tables are not known yet, or that has only sound, is given the benefit of the doubt. */
export function canPlayPictures(/** @type {Feed} */ { video, video_codec }) {
  if (video === "") return true;
  return ["H.264", "HEVC"].includes(video) && (video_codec === "" || isSupported(`video/mp4; codecs="${video_codec}"`));
}

/** With the profile, since a browser may lack only that. */
export const nameOfPictures = (/** @type {Feed} */ { video, video_codec }) => (/^(avc|hvc)/.test(video_codec) ? `${video} (${video_codec})` : video);
