// The page's entry point: keeps the token, polls the grid every few seconds, and draws the sections.

import { showNodes } from './nodes.js';
import { byId, show, spotlight } from './parts.js';
import { showPlots } from './plots.js';
import { showSummary } from './summary.js';
import { showTree } from './tree.js';

const TIMEOUT_MS = 20_000;
const main = document.querySelector('main');

let span = 'minutes';
let latest; // The last answers, and when they came.
let timer;
let asked = 0; // An answer to any but the newest question is dropped.

class Refusal extends Error {}

async function ask(path) {
  const headers = sessionStorage.token ? { authorization: `Bearer ${sessionStorage.token}` } : {};
  const reply = await fetch(path, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (reply.ok) return reply.json();
  throw new (reply.status === 401 ? Refusal : Error)((await reply.text()).trim());
}

async function refresh() {
  clearTimeout(timer);
  const question = ++asked;
  const [status, trend] = await Promise.allSettled([ask('api/status'), ask(`api/trend/${span}`)]);
  if (question !== asked) return;
  if (status.reason instanceof Refusal) return showSignIn(sessionStorage.token && status.reason.message);
  if (status.value) latest = { status: status.value, trend: trend.value, at: new Date() };
  // Poll a large grid less often, because its status costs more.
  timer = setTimeout(() => document.hidden || refresh(), 2000 + 8 * (latest?.status.nodes.length ?? 0));
  [byId('sign-in').hidden, byId('leave').hidden] = [true, !sessionStorage.token];
  draw();
  showTrouble(status.reason);
}

function draw() {
  main.hidden = !latest;
  if (!latest) return;
  show('source', `as of ${latest.at.toLocaleTimeString([], { hourCycle: 'h23' })}`);
  for (const button of byId('spans').children) button.setAttribute('aria-pressed', button.value === span);
  showSummary(latest.status);
  showNodes(latest.status);
  showTree(latest.status);
  showPlots(latest.trend);
}

// Shows that the status is stale, so that a page that has lost contact does not go on looking healthy.
function showTrouble(error) {
  byId('trouble').hidden = !error;
  main.classList.toggle('stale', Boolean(error));
  if (!error) return;
  document.title = 'No answer · Gridvault';
  show('trouble', `No status from ${location.host}: ${error.message}. Every node serves this page, so try another.`);
}

function showSignIn(refusal) {
  delete sessionStorage.token;
  [latest, asked, document.title] = [undefined, asked + 1, 'Gridvault'];
  [main.hidden, byId('trouble').hidden, byId('leave').hidden, byId('sign-in').hidden] = [true, true, true, false];
  clearTimeout(timer);
  show('source');
  show('refusal', refusal);
  byId('token').focus();
}

function enter(token) {
  // A whole client.toml may have been pasted. Other characters could not be sent in a header.
  sessionStorage.token = (/token = "(.*?)"/.exec(token)?.[1] ?? token).replace(/[^!-~]/g, '');
  byId('token').value = '';
  refresh();
}

// A link may carry the token after `#token=`, which a browser never sends. It is removed from the address bar at once.
function start() {
  const [, token] = location.hash.split('#token=');
  history.replaceState(null, '', location.pathname);
  if (token) enter(token);
  else refresh();
}

function pointAway() {
  byId('tip').hidden = true;
  spotlight('.dimmed');
}

byId('sign-in').onsubmit = event => { event.preventDefault(); enter(byId('token').value); };
byId('leave').onclick = () => showSignIn('');
byId('search').oninput = () => showNodes(latest.status);
byId('spans').onclick = ({ target }) => { span = target.value ?? span; refresh(); };
document.addEventListener('visibilitychange', () => document.hidden || refresh());
Object.assign(window, { onhashchange: start, onresize: draw, onpointermove: pointAway, onscroll: pointAway });
start();
