// The page's entry point: keeps the token, polls the grid every few seconds, and draws the sections.

import { showJobs, showRoom, showTenants, showVerdict } from './night.js';
import { showNodes } from './nodes.js';
import { Refusal, ask, byId, show, spotlight } from './parts.js';
import { showPlots } from './plots.js';
import { headline, showSummary } from './summary.js';
import { showTree } from './tree.js';
import { forgetVersions, openVersions } from './versions.js';

const TYPING_PAUSE_MS = 120;
const view = new URLSearchParams(location.search).has('grid') ? 'grid' : 'night';
const main = byId(view);

let span = 'minutes';
let choice = { find: '', skip: 0 }; // Which jobs are listed. It may also have a `group`.
let latest; // The last answers, and when they came.
let timer;
let asked = 0; // An answer to any but the newest question is dropped.

const QUESTIONS = {
  grid: () => [ask(`api/trend/${span}`)],
  night: () => [ask('api/jobs', choice), ask('api/tenants', { find: byId('find-tenant').value }), ask('api/growth')],
};

async function refresh() {
  clearTimeout(timer);
  const question = ++asked;
  const [status, ...answers] = await Promise.allSettled([ask('api/status'), ...QUESTIONS[view]()]);
  if (question !== asked) return;
  if (status.reason instanceof Refusal) return showSignIn(sessionStorage.token && status.reason.message);
  if (status.value) latest = { status: status.value, answers, at: new Date() };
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
  (view === 'grid' ? drawGrid : drawNight)(latest.status, ...latest.answers);
}

function drawNight(status, night, tenants, growth) {
  const [trouble, [tone, health]] = [showVerdict(night, status), headline(status)];
  // A grid whose backups are in trouble is not called healthy.
  document.title = [(tone !== 'good' || !trouble) && health, trouble, 'Gridvault'].filter(Boolean).join(' · ');
  showJobs(night, choice, job => openVersions(job, latest.answers[0].value.time_ms));
  showTenants(tenants);
  showRoom(status, growth);
}

function drawGrid(status, trend) {
  for (const button of byId('spans').children) button.setAttribute('aria-pressed', button.value === span);
  showSummary(status);
  showNodes(status);
  showTree(status);
  showPlots(trend.value);
}

function chooseJobs(group, skip = 0) {
  choice = { ...(group && { group }), find: byId('find').value, skip };
  clearTimeout(timer);
  [timer, asked] = [setTimeout(refresh, TYPING_PAUSE_MS), asked + 1];
}

function turnPage(by) {
  const { skip, step } = latest.answers[0].value.list;
  chooseJobs(choice.group, Math.max(0, skip + by * step));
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
  show('jobs');
  forgetVersions();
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
  history.replaceState(null, '', location.pathname + location.search);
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
for (const button of byId('groups').children) {
  button.onclick = () => {
    byId('find').value = '';
    chooseJobs(button.value !== choice.group && button.value);
  };
}
byId('find').oninput = () => chooseJobs();
byId('find-tenant').oninput = () => chooseJobs(choice.group, choice.skip);
byId('earlier').onclick = () => turnPage(-1);
byId('later').onclick = () => turnPage(1);
byId('close').onclick = forgetVersions;
byId(`to-${view}`).setAttribute('aria-current', 'page');
document.onkeydown = event => {
  if (event.key !== '/' || event.target.matches('input')) return;
  event.preventDefault();
  byId(view === 'grid' ? 'search' : 'find').focus();
};
document.addEventListener('visibilitychange', () => document.hidden || refresh());
Object.assign(window, { onhashchange: start, onresize: draw, onpointermove: pointAway, onscroll: pointAway });
start();
