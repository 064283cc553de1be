const TIMEOUT_MILLIS = 10_000;
const UNAUTHORIZED = 401;

/** With this header, a refusal of the key does not open the browser's sign-in prompt. */
const HEADERS = { "Content-Type": "application/json", "X-Requested-With": "XMLHttpRequest" };

/** Once the node has refused the key, every call fails with this error until a reload. */
let keyRefusal = null;

async function fetchReply(path, options, cancellation) {
  try {
    // A URL relative to the page would inherit credentials from the address bar, which fetch refuses.
    const response = await fetch(location.origin + path, {
      signal: AbortSignal.any([cancellation, AbortSignal.timeout(TIMEOUT_MILLIS)]),
      headers: HEADERS,
      ...options,
    });
    const isJson = response.headers.get("Content-Type") === "application/json";
    return { response, body: isJson ? await response.json() : { error: await response.text() } };
  } catch (error) {
    cancellation.throwIfAborted();
    const problem =
      error.name === "TimeoutError"
        ? `did not answer within ${TIMEOUT_MILLIS / 1000} s`
        : "is down or unreachable";
    throw new Error(`The node at ${location.host} ${problem}.`, { cause: error });
  }
}

async function callApi(path, options, cancellation = new AbortController().signal) {
  if (keyRefusal !== null) {
    throw keyRefusal;
  }
  const { response, body } = await fetchReply(path, options, cancellation);
  if (response.ok) {
    return body;
  }
  if (response.status === UNAUTHORIZED) {
    keyRefusal = Object.assign(new Error("Your key is no longer valid."), { isKeyRefused: true });
    throw keyRefusal;
  }
  throw Object.assign(new Error(body.error), { isKeyUnconfirmed: body.is_key_unconfirmed });
}

export function getJson(path, parameters = {}) {
  return callApi(`${path}?${new URLSearchParams(parameters)}`);
}

export function postJson(path, body, cancellation) {
  return callApi(path, { method: "POST", body: JSON.stringify(body) }, cancellation);
}

export function sleep(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}
