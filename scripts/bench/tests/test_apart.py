"""The machines of `scripts/bench/night-apart` share out the same night as one machine has."""

import unittest

from measuring.apart.layout import Layout
from measuring.apart.report import share_of
from measuring.night.marks import uneven_sizes

MIB = 1 << 20


def layout(nodes, disks_a_node, clients, stores=7, sources=5):
    stores, sources = tuple(f"store-{n}" for n in range(stores)), tuple(f"source-{n}" for n in range(sources))
    return Layout("head", stores, ("spare",), sources, nodes, disks_a_node, 1536 * MIB, clients, 2048 * MIB, 7500)


class Layouts(unittest.TestCase):
    def test_48_disks_have_the_clients_of_one_machine(self):
        busy = [it.size for it in layout(48, 1, 2400).all_sources() if it.is_busy]
        self.assertEqual(busy, uneven_sizes(96, 2048 * MIB))

    def test_every_client_has_one_machine_and_all_offer_the_rate(self):
        for it in (layout(16, 1, 33), layout(240, 1, 12000), layout(84, 12, 50000)):
            shares = [it.sources_on(machine) for machine in it.machines()]
            self.assertEqual(sorted(source.number for share in shares for source in share), list(range(it.clients)))
            for share in shares:
                self.assertEqual(share, sorted(share, key=lambda source: not source.is_busy))
            offer = 59e6 * it.disks * 240
            offered = sum(source.size * count for source, count in zip(it.all_sources(), it.counts(offer), strict=True))
            self.assertAlmostEqual(offered / offer, 1, delta=0.001)

    def test_a_sixth_more_nodes_join_and_none_of_them_is_bad(self):
        it = layout(84, 12, 50000)
        nodes = it.all_nodes()
        self.assertEqual([node.machine for node in nodes if node.joins_later], ["spare"] * 14)
        self.assertEqual({node.machine for node in nodes if not node.joins_later}, set(it.stores))
        self.assertEqual([node.name for node in it.bad_nodes()], [f"node-00{n}" for n in range(81, 85)])

    def test_the_slowest_hundredth_begins_where_it_should(self):
        self.assertEqual([share_of(range(1, 201), share) for share in (0.5, 0.9, 0.99, 1)], [100, 180, 198, 200])
