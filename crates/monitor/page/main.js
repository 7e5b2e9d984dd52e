// The page's entry point: keeps the token, polls the grid every few seconds, and draws the sections.

import { showJobs, showRoom, showTenants, showVerdict } from './night.js';
import { showNodes } from './nodes.js';
import { Refusal, ask, byId, duration, show, spotlight } from './parts.js';
import { showPlots } from './plots.js';
import { headline, showSummary } from './summary.js';
import { showTree } from './tree.js';
import { forgetVersions, openVersions } from './versions.js';

const TYPING_PAUSE_MS = 120;
// Figures count as stale once their successors are this late.
const GRACE_MS = 10_000;
const TENANTS_A_CLICK = 50;
const view = new URLSearchParams(location.search).has('grid') ? 'grid' : 'night';
const main = byId(view);

let span = 'minutes';
let choice = { find: '', skip: 0 }; // Which jobs are listed. It may also have a `group`.
let latest; // The last answers, and when they came.
let failure; // Why the last question has had no answer.
let title; // What the tab says while the figures are fresh.
let moreTenants = 0;
let timer;
let asked = 0; // An answer to any but the newest question is dropped.

const QUESTIONS = {
  grid: () => [ask(`api/trend/${span}`)],
  night: () => [
    ask('api/jobs', choice), ask('api/tenants', { find: byId('find-tenant').value, more: moreTenants }), ask('api/growth'),
  ],
};

// Poll a large grid less often, because its status costs more.
const pauseMs = () => 2000 + 8 * (latest?.status.nodes.length ?? 0);

async function refresh() {
  clearTimeout(timer);
  const question = ++asked;
  const [status, ...answers] = await Promise.allSettled([ask('api/status'), ...QUESTIONS[view]()]);
  if (question !== asked) return;
  if (status.reason instanceof Refusal) return showSignIn(sessionStorage.token && status.reason.message);
  if (status.value) latest = { status: status.value, answers, at: new Date() };
  failure = status.reason;
  timer = setTimeout(() => document.hidden || refresh(), pauseMs());
  [byId('sign-in').hidden, byId('leave').hidden] = [true, !sessionStorage.token];
  draw();
}

function draw() {
  main.hidden = !latest;
  if (!latest) return showAge();
  show('source', `as of ${latest.at.toLocaleTimeString([], { hourCycle: 'h23' })}`);
  (view === 'grid' ? drawGrid : drawNight)(latest.status, ...latest.answers);
  title = document.title;
  showAge();
}

function drawNight(status, night, tenants, growth) {
  const [trouble, [tone, health]] = [showVerdict(night, status), headline(status)];
  // A grid whose backups are in trouble is not called healthy.
  document.title = [(tone !== 'good' || !trouble) && health, trouble, 'Gridvault'].filter(Boolean).join(' · ');
  showJobs(night, choice, job => openVersions(job, latest.answers[0].value.time_ms));
  showTenants(tenants, () => { moreTenants += TENANTS_A_CLICK; refresh(); });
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

// Goes by the age of the last answer, so that a page that has lost contact, or is hidden, does not go on looking healthy.
function showAge() {
  const ageMs = latest ? Date.now() - latest.at : 0;
  const isStale = Boolean(failure) || ageMs > pauseMs() + GRACE_MS;
  byId('trouble').hidden = !isStale;
  main.classList.toggle('stale', isStale);
  const age = latest && `${duration(ageMs / 1000)} old`;
  if (latest || isStale) document.title = isStale ? `${age ? `Stale, ${age}` : 'No answer'} · Gridvault` : title;
  if (!isStale) return;
  // Only this part is an alert, or a screen reader would read it out every second.
  const why = `No status from ${location.host}: ${failure?.message ?? 'it has not answered'}. Every node serves this page, so try another.`;
  if (byId('why').textContent !== why) show('why', why);
  show('age', age && `These figures are ${age}.`);
}

// Leaves nothing on the page that the last token has been shown, or that its user has searched for.
function forgetUser() {
  delete sessionStorage.token;
  [latest, failure, asked, document.title] = [undefined, undefined, asked + 1, 'Gridvault'];
  [choice, moreTenants, byId('find').value, byId('find-tenant').value] = [{ find: '', skip: 0 }, 0, '', ''];
  [main.hidden, byId('trouble').hidden] = [true, true];
  clearTimeout(timer);
  ['source', 'jobs', 'tenants'].forEach(id => show(id));
  forgetVersions();
}

function showSignIn(refusal) {
  forgetUser();
  [byId('leave').hidden, byId('sign-in').hidden] = [true, false];
  show('refusal', refusal);
  byId('token').focus();
}

function enter(token) {
  forgetUser();
  // A whole client.toml may have been pasted. Other characters could not be sent in a header.
  sessionStorage.token = (/token = "(.*?)"/.exec(token)?.[1] ?? token).replace(/[^!-~]/g, '');
  byId('token').value = '';
  if (sessionStorage.token) refresh();
  else showSignIn('That is no token. Paste one that “gridvault token create” has made.');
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
setInterval(showAge, 1000);
start();
