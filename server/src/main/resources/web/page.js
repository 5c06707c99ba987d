// Sign-in, routing and periodic refresh. The page only sends GET requests.
import { updateChildren } from "./elements.js";
import { renderFleet } from "./fleet.js";
import { renderJob } from "./job.js";
import { renderJobs } from "./jobs.js";

const REFRESH_INTERVAL_MILLIS = 2000;
const STALE_TIMEOUT_MILLIS = 3000;
const REQUEST_TIMEOUT_MILLIS = 15_000;

const [main, login, tokenInput, filter, errorBanner, updated, signOutButton] =
  ["main", "#login", "#token", "#filter", "#error", "#updated", "#sign-out"].map((selector) => document.querySelector(selector));

const api = {
  async fetchText(path) {
    // A follower relays these requests to the leader. The relative URL also works behind a reverse proxy.
    const response = await fetch(`.${path}`, {
      headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}`, "Winnow-Relay": "true" },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    }).catch(() => Promise.reject(new Error("This coordinator is unreachable. Any other coordinator serves this page too.")));
    if (response.status === 401) {
      sessionStorage.removeItem("token");
      throw new Error("The token is not this cluster's client token.");
    }
    if (!response.ok) {
      const { code, message } = await response.json().catch(() => ({ message: `The response has status ${response.status}.` }));
      throw Object.assign(new Error(message), { code });
    }
    return response.text();
  },
  fetchJson: async (path) => JSON.parse(await api.fetchText(path)),
  refreshPage,
};

const findJobId = () => /^#jobs\/(\d+)$/.exec(location.hash)?.[1];

function renderView() {
  const jobId = findJobId();
  const section = location.hash === "#fleet" ? "#fleet" : "#jobs";
  document.querySelectorAll("nav a").forEach((link) => (link.ariaCurrent = link.hash === section ? "page" : null));
  const pattern = filter.value.trim().toLowerCase();
  const matchesFilter = (...texts) => texts.some((text) => text.toLowerCase().includes(pattern));
  return jobId ? renderJob(api, jobId) : (section === "#fleet" ? renderFleet : renderJobs)(api, matchesFilter);
}

let latestRefreshId = 0;
let refreshTimer;

/** Shows `message` above content that is marked as stale, or removes both if `message` is empty. */
function showError(message) {
  const stale = message !== "" && main.hasChildNodes();
  main.classList.toggle("stale", stale);
  errorBanner.hidden = message === "";
  errorBanner.textContent = stale ? `The figures below are stale (${updated.textContent.toLowerCase()}). ${message}` : message;
}

async function refreshPage() {
  const refreshId = ++latestRefreshId;
  clearTimeout(refreshTimer);
  if (sessionStorage.getItem("token")) {
    const staleTimer = setTimeout(() => refreshId === latestRefreshId && errorBanner.hidden && showError("The cluster has not responded yet."), STALE_TIMEOUT_MILLIS);
    const { content, error } = await renderView().then((content) => ({ content }), (error) => ({ error }));
    clearTimeout(staleTimer);
    if (refreshId !== latestRefreshId) {
      return;
    }
    if (content) {
      updateChildren(main, content);
      updated.textContent = `Updated ${new Date().toLocaleTimeString()}`;
    } else if (error.code === "JOB_NOT_FOUND" || sessionStorage.getItem("token") === null) {
      main.replaceChildren();
    }
    showError(error?.message ?? "");
  }
  const signedIn = sessionStorage.getItem("token") !== null;
  login.hidden = signedIn;
  signOutButton.hidden = !signedIn;
  filter.hidden = !signedIn || findJobId() !== undefined;
  if (!signedIn) {
    main.replaceChildren();
    updated.textContent = "";
    document.title = "Sign in - Winnow";
  }
  scheduleRefresh();
}

/** Skips a refresh while the tab is hidden. */
function scheduleRefresh() {
  refreshTimer = setTimeout(() => (document.hidden ? scheduleRefresh() : refreshPage()), REFRESH_INTERVAL_MILLIS);
}

/** Shows the view of the current history entry, which has its own filter. */
function showView() {
  filter.value = history.state?.filter ?? "";
  main.replaceChildren();
  showError("");
  refreshPage();
}

login.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", tokenInput.value.trim());
  login.reset();
  refreshPage();
});
signOutButton.addEventListener("click", () => {
  sessionStorage.removeItem("token");
  showView();
});
filter.addEventListener("input", () => {
  history.replaceState({ filter: filter.value }, "");
  refreshPage();
});
addEventListener("hashchange", showView);
document.addEventListener("visibilitychange", () => document.hidden || refreshPage());
showView();
