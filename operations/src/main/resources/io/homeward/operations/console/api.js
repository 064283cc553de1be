const TIMEOUT_MILLIS = 10_000;

async function callApi(path, options, cancellation = new AbortController().signal) {
  // A URL relative to the page would inherit credentials from the address bar, which fetch refuses.
  const response = await fetch(location.origin + path, {
    signal: AbortSignal.any([cancellation, AbortSignal.timeout(TIMEOUT_MILLIS)]),
    ...options,
  });
  if (response.ok) {
    return response.json();
  }
  const isJson = response.headers.get("Content-Type") === "application/json";
  const failure = isJson ? await response.json() : { error: await response.text() };
  throw Object.assign(new Error(failure.error), { isKeyUnconfirmed: failure.is_key_unconfirmed });
}

export function getJson(path, parameters = {}) {
  return callApi(`${path}?${new URLSearchParams(parameters)}`);
}

export function postJson(path, body, cancellation) {
  const headers = { "Content-Type": "application/json" };
  return callApi(path, { method: "POST", headers, body: JSON.stringify(body) }, cancellation);
}

export function sleep(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}
