/**
 * Lets `handle` see and change each of hls.js's events before hls.js itself acts on it, which a listener cannot.
 * @param {import("hls.js").default} hls
 * @param {(event: string, data: any) => object | false | void} handle It returns other data for the event, or false to drop it.
 */
export function intercept(hls, handle) {
  const trigger = hls.trigger.bind(hls);
  hls.trigger = (event, data) => {
    const passed = /** @type {any} */ (handle(event, data)) ?? data;
    return passed === false || trigger(event, passed);
  };
}
