// What the plan calls its sites and matches. Links, orders and alarms keep the plain names.

/** @type {Map<string, string>} */
let titles = new Map();

/** @type {(all: Record<string, string>) => void} */
export const setTitles = (all) => void (titles = new Map(Object.entries(all)));
/** @type {(name: string) => string} */
export const titleOf = (name) => titles.get(name) ?? name;
/** For a heading, where commands' name for it is wanted too. @type {(name: string) => string} */
export const withTitle = (name) => (titles.has(name) ? `${titles.get(name)} (${name})` : name);
