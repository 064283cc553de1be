const TIMEOUT_MILLIS = 20_000;

async function callApi(path, options) {
  // A URL relative to the page would inherit credentials from the address bar, which fetch refuses.
  const response = await fetch(location.origin + path, {
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
    ...options,
  });
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.error);
  }
  return body;
}

export function getJson(path, parameters = {}) {
  return callApi(`${path}?${new URLSearchParams(parameters)}`);
}

export function postJson(path, body) {
  return callApi(path, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(body),
  });
}

export function sleep(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}
