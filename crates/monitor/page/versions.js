// The dialog that shows one job, and the versions that the grid has of it.

import { badges, remarks } from './night.js';
import { ask, byId, count, duration, html, largest, legend, moment, pill, show, size } from './parts.js';

// A bucket may have millions of objects, and a listing has a thousand on a page.
const [MAX_PAGES, MAX_ROWS, MAX_COLUMNS] = [10, 200, 60];

let asked = 0; // An answer to any but the newest question is dropped.

async function fetchVersions({ domain_number: domain, prefix, key, serial, is_joint: isJoint, is_stated: isStated }) {
  let [versions, more] = [[], true];
  for (let pages = 0; more && pages < MAX_PAGES; pages++) {
    const last = versions.at(-1);
    const after = last && { after_key: last.key, after_version: last.version };
    const exact = key === prefix && !isStated;
    const page = await ask('api/versions', { domain, prefix, exact, ...(key && !isJoint && { job: key }), ...after });
    [versions, more] = [versions.concat(page.versions), page.more];
  }
  // Other tokens and jobs may have keys that begin alike, or the same key. Anybody's delete marker hides a job's object.
  versions = versions.filter(version => version.of_job && (version.serial === serial || (key && version.delete_marker)));
  return { versions: versions.sort((a, b) => b.time_ms - a.time_ms || b.version - a.version), more };
}

function chart(versions) {
  const most = largest(versions.map(({ bytes }) => bytes)) || 1;
  const column = ({ bytes, new_percent: fresh, time_ms: time }) =>
    html('span', { style: `height: ${100 * bytes / most}%`, title: `${moment(time)}: ${size(bytes)}` },
      html('i', { style: `height: ${fresh ?? 0}%` }));
  return [html('div', { class: 'sizes', 'aria-hidden': 'true' }, versions.toReversed().map(column)),
    legend([['pale', 'Size'], ['data', 'New to the grid']])];
}

function versionRow(version, now, hasOneKey) {
  const notes = [
    version.incomplete && pill('bad', 'Incomplete'),
    version.doubt && pill('warn', `In doubt: ${version.doubt}`),
    version.delete_marker && pill('idle', 'Delete marker'),
    version.locked_until_ms > now && pill('good', `Locked until ${moment(version.locked_until_ms)}`),
    version.held_until_ms > now && pill('good', 'Held'),
    version.sealed && pill('work', 'Sealed'),
  ];
  return html('tr', {},
    !hasOneKey && html('td', { class: 'key' }, version.key),
    [version.version, moment(version.time_ms), size(version.bytes), version.new_percent === null ? '–' : `${version.new_percent}%`,
      duration(Math.max(0, version.time_ms - version.began_ms) / 1000), notes].map(cell => html('td', {}, cell)));
}

function listing({ versions, more }, job, now) {
  const none = more ? 'None is among the first versions under its prefix, and the others were not read.'
    : job.key ? 'The grid has no version of it.' : 'The grid has no version that this token has stored.';
  if (!versions.length) return [html('p', { class: 'empty' }, none)];
  const hasOneKey = job.key === job.prefix && !job.is_stated;
  const titles = [!hasOneKey && 'Key', 'Version', 'Stored', 'Size', 'New', 'Took', 'Notes'].filter(Boolean);
  const total = more ? `Only the first ${count(versions.length, 'version')}, by key, were read` : count(versions.length, 'version');
  return [
    html('h2', {}, total, versions.length > MAX_ROWS && `. The newest ${MAX_ROWS} of them`),
    chart(versions.slice(0, MAX_COLUMNS)),
    html('div', { class: 'scroll', tabindex: '0', role: 'group', 'aria-label': 'Versions' },
      html('table', {}, html('thead', {}, html('tr', {}, titles.map(title => html('th', { scope: 'col' }, title)))),
        html('tbody', {}, versions.slice(0, MAX_ROWS).map(version => versionRow(version, now, hasOneKey))))),
  ];
}

export async function openVersions(job, now) {
  const question = ++asked;
  const schedule = job.every_seconds ? `expected every ${duration(job.every_seconds)}` : 'on no schedule';
  show('client-title', job.token);
  show('client-facts', html('p', { class: 'faint' }, `${job.domain} · ${schedule}`),
    html('p', {}, badges(job), html('span', { class: 'key' }, job.key ?? `${job.prefix}*`)),
    html('div', { class: 'remarks' }, remarks({ ...job, overdue: false }, now)));
  show('versions', html('p', { class: 'empty' }, 'Listing its versions…'));
  byId('client').showModal();
  const content = await fetchVersions(job).then(
    found => listing(found, job, now),
    error => [html('p', { class: 'bad', role: 'alert' }, `Its versions cannot be listed: ${error.message}.`)]);
  if (question === asked) show('versions', ...content);
}

export function forgetVersions() {
  asked++;
  byId('client').close();
  ['client-title', 'client-facts', 'versions'].forEach(id => show(id));
}
