"""The marks of `scripts/bench/night` pass a good night and fail each kind of bad one, and its clients see what happens."""

import tempfile
import time
import unittest
from pathlib import Path

from measuring.night import marks
from measuring.night.clients import (
    Backup,
    Client,
    Plan,
    Record,
    back_up,
    check,
    run_all,
)


def night(stalled=range(0), late=0, made=24, stall=0):
    """One client is to make 24 backups of 1,000 bytes in 240 s. It takes nothing in the stalled seconds."""
    record = Record(Client("", Path(), 0, 0, 1000, False, False))
    for number in range(made):
        due = 1010 + 10 * number
        record.backups.append(Backup(due, due + late, 1000, 0, 0, stall))
    record.progress.update({10_000 + tick: 10 for tick in range(100 * made) if tick // 10 not in stalled})
    return marks.Night(1000, 240, [24], [record])


def status(*supernodes, nodes="abcd"):
    supernodes = [{"prefix": prefix, "term": term, "peers": list(peers)} for prefix, term, peers in supernodes]
    return {"nodes": [{"name": name} for name in nodes], "supernodes": supernodes}


class Marks(unittest.TestCase):
    def test_bytes_count_only_if_acknowledged_in_time(self):
        verdicts = [marks.bytes_done(it).passes for it in (night(), night(late=10), night(late=10.1), night(made=23))]
        self.assertEqual(verdicts, [True, True, False, False])

    def test_the_worst_window_is_found_wherever_it_lies(self):
        self.assertTrue(marks.worst_window(night(range(100, 102))).passes)
        for stalled in range(4), range(98, 102), range(236, 240):
            mark = marks.worst_window(night(stalled))
            self.assertEqual((mark.passes, mark.figure[:5]), (False, "60.0%"))

    def test_a_stall_counts_in_any_night_and_in_a_failed_backup(self):
        self.assertTrue(marks.longest_stall(night(stall=5)).passes)
        self.assertFalse(marks.longest_stall(night(), night(stall=5.1)).passes)
        failed = night()
        failed.records[0].stall = 6
        self.assertFalse(marks.longest_stall(failed).passes)

    def test_only_a_move_from_a_good_node_to_a_new_one_is_for_growth(self):
        def after(*supernodes, nodes="abcdN"):
            return marks.terms_ended([status(("0", 5, "abc")), status(*supernodes, nodes=nodes)], {"c"})

        self.assertEqual(after(("0", 6, "aNc")), (1, 1))
        self.assertEqual(after(("0", 8, "aNc")), (3, 1))
        self.assertEqual(after(("0", 6, "abN")), (1, 0))
        self.assertEqual(after(("0", 6, "adc")), (1, 0))
        self.assertEqual(after(("00", 6, "abc"), ("01", 6, "abc")), (2, 2))
        self.assertEqual(after(("00", 6, "abc"), ("01", 6, "abc"), nodes="abcd"), (2, 0))

    def test_a_bad_slot_may_end_a_term_and_a_tenth(self):
        def passes(extra, bad):
            before = [(f"{at:04b}", 1, "abc") for at in range(10)]
            after = [(prefix, 2 + extra * (prefix == "0000"), "abd") for prefix, *_ in before]
            return marks.terms([status(*before), status(*after)], bad).passes

        self.assertEqual([passes(1, {"c"}), passes(2, {"c"}), passes(0, set())], [True, False, False])

    def test_afterwards_nothing_has_failed_and_the_grid_has_settled(self):
        cases = ([], 180), ([], 181), ([], None), (["wrong"], 1)
        self.assertEqual([marks.afterwards(*case).passes for case in cases], [True, False, False, False])

    def test_the_marks_of_the_other_modes(self):
        self.assertEqual([marks.no_fuller(it).passes for it in ([85, 86, 85], [85, 84, 85.2])], [True, False])
        for baseline, stalled, verdicts in (49e-6, 0, [True, True]), (51e-6, 0, [False, True]), (40e-6, 4, [True, False]):
            self.assertEqual([it.passes for it in marks.twice_the_baseline(night(range(stalled)), 1, baseline)], verdicts)
        self.assertEqual([marks.restore_keeps_half(night(), night(made=n)).passes for n in (12, 11)], [True, False])

    def test_a_miss_is_blamed_on_a_generator_that_lagged(self):
        def kept_up(made, **lag):
            it = night(made=made)
            vars(it.records[0]).update(lag)
            return it.generator_kept_up()

        self.assertEqual([kept_up(20), kept_up(24, waited_for_data=200)], [True, True])
        self.assertEqual([kept_up(20, waited_for_data=200), kept_up(20, overslept=2)], [False, False])

    def test_uneven_clients_offer_the_rate_and_are_out_of_step(self):
        sizes = marks.uneven_sizes(96, 2 << 30)
        counts = marks.backup_counts(sizes, 680e9)
        self.assertAlmostEqual(sum(map(int.__mul__, sizes, counts)) / 680e9, 1, places=3)
        self.assertTrue(sizes[0] > 30 * sizes[-1] and len(set(counts)) > 10)


# Stands for `gridvault`. The file `fault` says what it does wrong.
PROGRAM = """#!/bin/bash
cd "$XDG_CACHE_HOME"
fault=$(cat fault)
case $1 in
bench) yes "$*" | head -c 3000000 ;;
put) version=$(($(cat count 2>/dev/null) + 1)); echo $version >count
    [[ $fault != stalls ]] || sleep 0.5
    [[ $fault != hangs ]] || exec sleep 600
    cat >v$version
    [[ $fault != refuses ]] || exit 75
    echo "{\\"version\\": $version, \\"bytes\\": $(stat -c %s v$version), \\"new_bytes\\": 0, \\"sent_bytes\\": 0}" ;;
rm) rm "v$4" ;;
get) case $fault in
    flips) head -c 2000000 "v$4"; printf '#'; tail -c +2000002 "v$4" ;;
    cuts) head -c 2097152 "v$4" ;;
    adds) cat "v$4"; echo ;;
    dies) cat "v$4"; exit 1 ;;
    *) cat "v$4" ;;
    esac ;;
esac
"""


class Clients(unittest.TestCase):
    def client(self, fault):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "fault").write_text(fault)
        (folder / "program").write_text(PROGRAM)
        (folder / "program").chmod(0o700)
        return Client(str(folder / "program"), folder, 1, 0, 3_000_000, False, False)

    def test_a_client_is_never_early_and_keeps_two_versions(self):
        client, start = self.client(""), time.time()
        [record] = run_all([(back_up, client, Plan(4, start, 0.2))])
        self.assertEqual([it.ended >= it.due for it in record.backups], [True] * 4)
        self.assertEqual((record.failures, record.progress.total(), client.kept), ([], 12_000_000, {3: 2, 4: 3}))
        self.assertEqual(sorted(path.name for path in client.folder.glob("v*")), ["v3", "v4"])
        record = check(client, Plan(0))
        self.assertEqual((record.failures, record.progress.total()), ([], 6_000_000))

    def test_a_stall_is_seen(self):
        began = time.time()
        record = back_up(self.client("stalls"), Plan(1))
        # Whatever of the half second is not a stall was spent elsewhere.
        self.assertGreater(record.backups[0].stall, 0.5 - (time.time() - began - 0.5) - 0.01)

    def test_a_backup_that_fails_or_hangs_counts_for_nothing(self):
        for fault, patience in ("refuses", 600), ("hangs", 0.2):
            record = back_up(self.client(fault), Plan(1, give_up=time.time() + patience))
            self.assertEqual((len(record.failures), record.backups, record.progress.total()), (1, [], 0))

    def test_any_wrong_restore_is_found(self):
        for fault in "flips", "cuts", "adds", "dies":
            client = self.client(fault)
            back_up(client, Plan(1))
            [failure] = check(client, Plan(0)).failures
            self.assertIn("failed" if fault == "dies" else "WRONG", failure)
