// Sign-in, routing and periodic refresh. The page only sends GET requests.
import { renderFleet } from "./fleet.js";
import { renderJob } from "./job.js";
import { renderJobs } from "./jobs.js";

const REFRESH_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 15_000;

const [main, login, tokenInput, filter, errorBanner, updated] =
  ["main", "#login", "#token", "#filter", "#error", "#updated"].map((selector) => document.querySelector(selector));

const api = {
  async fetchText(path) {
    const response = await fetch(path, {
      headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
      redirect: "manual",
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    }).catch(() => Promise.reject(new Error("This coordinator is unreachable. Any other coordinator serves this page too.")));
    if (response.type === "opaqueredirect") {
      // Another coordinator leads now, and the request for the page is redirected to it.
      location.reload();
      throw new Error("Switching to the leading coordinator.");
    }
    if (response.status === 401) {
      sessionStorage.removeItem("token");
      throw new Error("The token is not this cluster's client token.");
    }
    if (!response.ok) {
      throw new Error((await response.json()).message);
    }
    return response.text();
  },
  fetchJson: async (path) => JSON.parse(await api.fetchText(path)),
};

function renderView() {
  const jobId = /^#jobs\/(\d+)$/.exec(location.hash)?.[1];
  const section = location.hash === "#fleet" ? "#fleet" : "#jobs";
  document.querySelectorAll("nav a").forEach((link) => (link.ariaCurrent = link.hash === section ? "page" : null));
  filter.hidden = jobId !== undefined;
  const pattern = filter.value.trim().toLowerCase();
  const matchesFilter = (...texts) => texts.some((text) => text.toLowerCase().includes(pattern));
  return jobId ? renderJob(api, jobId) : (section === "#fleet" ? renderFleet : renderJobs)(api, matchesFilter);
}

let latestRefreshId = 0;
let refreshTimer;

async function refreshPage() {
  const refreshId = ++latestRefreshId;
  clearTimeout(refreshTimer);
  if (sessionStorage.getItem("token")) {
    const { content, error } = await renderView().then((content) => ({ content }), (error) => ({ error }));
    if (refreshId !== latestRefreshId) {
      return;
    }
    errorBanner.hidden = !error;
    errorBanner.textContent = error?.message;
    if (content) {
      main.replaceChildren(...content);
      updated.textContent = `Updated ${new Date().toLocaleTimeString()}`;
    }
  }
  login.hidden = sessionStorage.getItem("token") !== null;
  filter.hidden ||= !login.hidden;
  scheduleRefresh();
}

/** Skips a refresh while the tab is hidden or the user has selected text to copy. */
function scheduleRefresh() {
  refreshTimer = setTimeout(() => (document.hidden || !getSelection().isCollapsed ? scheduleRefresh() : refreshPage()), REFRESH_INTERVAL_MILLIS);
}

login.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", tokenInput.value.trim());
  login.reset();
  refreshPage();
});
filter.addEventListener("input", refreshPage);
addEventListener("hashchange", () => {
  filter.value = "";
  main.replaceChildren();
  refreshPage();
});
refreshPage();
