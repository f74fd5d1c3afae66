// One request to the API.

// A node answers sooner than this, and a reply on a slow link keeps moving.
const SILENCE_MS = 11000;

/** The reply's body and ETag. With the ETag of an earlier reply, null if nothing has changed. */
export async function ask(path, etag = null, silenceMs = SILENCE_MS) {
  const key = sessionStorage.getItem("key");
  const headers = { ...(key && { Authorization: `Bearer ${key}` }), ...(etag && { "If-None-Match": etag }) };
  const limit = new AbortController();
  let timer;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => limit.abort(new Error("no reply in time")), silenceMs);
  };
  try {
    restartTimer();
    const response = await fetch(path, { headers, signal: limit.signal });
    if (response.status === 304) return null;
    const reader = response.body.getReader();
    const pieces = [];
    for (let piece; !(piece = await reader.read()).done; restartTimer()) pieces.push(piece.value);
    const body = JSON.parse(await new Blob(pieces).text());
    if (!response.ok) throw Object.assign(new Error(body.detail), { status: response.status });
    return { body, etag: response.headers.get("ETag") };
  } finally {
    clearTimeout(timer);
  }
}
