//! Fair queueing: a hierarchical round robin, among tokens and then among each token's streams. However much one token
//! or stream has waiting, another waits for one turn of each at most.

use std::collections::VecDeque;

use gridvault_api::Serial;

/// The flows that have something waiting. The front flow has the next turn, and a new flow joins at the back.
type Round<K, V> = VecDeque<(K, V)>;

/// Whose turn an item takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flow {
    /// `None` for the grid's own work.
    pub token: Option<Serial>,
    pub stream: u64,
}

/// The owner must bound its length.
pub struct FairQueue<T>(Round<Option<Serial>, Round<u64, VecDeque<T>>>);

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self(Round::new())
    }
}

impl<T> FairQueue<T> {
    /// The items of one flow, oldest first. The flow joins the round if it is new.
    pub fn flow(&mut self, Flow { token, stream }: Flow) -> &mut VecDeque<T> {
        join(join(&mut self.0, token), stream)
    }

    pub fn count(&self) -> usize {
        self.0.iter().flat_map(|(_, streams)| streams).map(|(_, items)| items.len()).sum()
    }

    /// The oldest item of each flow.
    pub fn heads(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flat_map(|(_, streams)| streams).filter_map(|(_, items)| items.front())
    }

    pub fn find(&mut self, flow: Flow, is_it: impl Fn(&T) -> bool) -> Option<&mut T> {
        let (_, streams) = self.0.iter_mut().find(|(token, _)| *token == flow.token)?;
        let (_, items) = streams.iter_mut().find(|(stream, _)| *stream == flow.stream)?;
        items.iter_mut().find(|item| is_it(item))
    }

    pub fn pop(&mut self) -> Option<T> {
        self.pop_where(|_| true, |_| true)
    }

    /// Takes the next item for which both its token and the item itself are eligible. Only its flow uses up a turn.
    pub fn pop_where(&mut self, token: impl Fn(Option<Serial>) -> bool, item: impl Fn(&T) -> bool) -> Option<T> {
        let from_stream = |_, items: &mut VecDeque<T>| items.remove(items.iter().position(&item)?);
        serve(&mut self.0, |key, streams| if token(key) { serve(streams, from_stream) } else { None })
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&mut T) -> bool) {
        self.0.retain_mut(|(_, streams)| {
            streams.retain_mut(|(_, items)| {
                items.retain_mut(&mut keep);
                !items.is_empty()
            });
            !streams.is_empty()
        });
    }
}

fn join<K: PartialEq, V: Default>(round: &mut Round<K, V>, key: K) -> &mut V {
    let place = round.iter().position(|(other, _)| *other == key).unwrap_or_else(|| {
        round.push_back((key, V::default()));
        round.len() - 1
    });
    &mut round[place].1
}

/// Takes an item from the first flow that gives one, and sends that flow to the back.
fn serve<K: Copy, V, T>(
    round: &mut Round<K, VecDeque<V>>,
    take: impl Fn(K, &mut VecDeque<V>) -> Option<T>,
) -> Option<T> {
    let (place, item) = round.iter_mut().enumerate().find_map(|(place, (key, it))| Some((place, take(*key, it)?)))?;
    let served = round.remove(place).filter(|(_, rest)| !rest.is_empty());
    round.extend(served);
    Some(item)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn queue_of(flows: &[(u32, u64, &str)]) -> FairQueue<char> {
        let mut queue = FairQueue::default();
        for &(token, stream, items) in flows {
            queue.flow(Flow { token: Some(Serial(token)), stream }).extend(items.chars());
        }
        queue
    }

    #[test]
    fn tokens_take_turns_and_so_do_the_streams_of_a_token() {
        let mut queue = queue_of(&[(1, 1, "aaa"), (1, 2, "b"), (2, 1, "xy")]);
        assert_eq!(String::from_iter(std::iter::from_fn(|| queue.pop())), "axbyaa");
        assert!(queue.0.is_empty());
    }

    #[test]
    fn a_flow_that_is_passed_over_keeps_its_turn() {
        let mut queue = queue_of(&[(1, 1, "a"), (2, 1, "xy")]);
        assert_eq!(queue.pop_where(|_| true, |item| *item == 'y'), Some('y'));
        assert_eq!(queue.pop(), Some('a'));
    }
}
