// Calls the dashboard's server. The page never contacts a site.

const POLL_TIMEOUT_MS = 5000;
const TIMEOUT_MS = 30_000;

/** The server answered, with an error. */
export class ResponseError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @typedef {Record<string, string | string[] | number | boolean | null>} QueryParameters */

/** @type {(method: string, path: string, parameters: QueryParameters, timeoutMs?: number) => Promise<any>} */
const requestJson = async (method, path, parameters, timeoutMs = TIMEOUT_MS) => {
  const query = new URLSearchParams();
  for (const [name, values] of Object.entries(parameters)) {
    for (const value of [values ?? []].flat()) query.append(name, String(value));
  }
  const response = await fetch(`api/${path}?${query}`, { method, signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new ResponseError(response.status, await response.text());
  return response.json();
};

/** @type {(query: QueryParameters) => Promise<CityView>} */
export const fetchCity = (query) => requestJson("GET", "city", query, POLL_TIMEOUT_MS);

/** @type {(id: string) => Promise<SiteDetail>} */
export const fetchSiteDetail = (id) => requestJson("GET", "site", { id });

/**
 * Asks every site if origins is empty.
 * @type {(id: string, origins: string[]) => Promise<TaskSearch>}
 */
export const searchTask = (id, origins) => requestJson("GET", "task", { id, origin: origins });

/** @type {(site: string) => Promise<ActionView[]>} */
export const listActions = (site) => requestJson("GET", "actions", { site });

/** @type {(label: string, site: string) => Promise<string>} */
export const applyAction = (label, site) => requestJson("POST", "actions", { label, site });

/** @param {unknown} error */
export const isUrlExpired = (error) => error instanceof ResponseError && error.status === 403;

/** @param {unknown} error */
export function describeError(error) {
  if (isUrlExpired(error)) return "The dashboard was restarted, and its URL has changed. Open the one that it printed.";
  if (error instanceof ResponseError) return error.message;
  return "The dashboard server does not answer. Check any SSH tunnel. If the command that served this page has ended, run it again and open its new URL.";
}
