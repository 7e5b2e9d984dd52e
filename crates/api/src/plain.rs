//! The simplest valid answers to the calls of [`BlockApi`](crate::BlockApi) that a test's gateway has no use for.

#[doc(hidden)]
pub use gridvault_block::Address;

/// Inside an `impl BlockApi`, answers each named call in terms of the type's other calls, or refuses it.
///
/// It is for tests. A wrapper that ships forwards every call, or its clients lose admission and the checks of trees.
#[macro_export]
macro_rules! plain_calls {
    ($($call:ident),+ $(,)?) => { $($crate::plain_calls!(@$call);)+ };
    (@admit) => {
        $crate::plain_calls!(@fn admit<>(_this, _intent: $crate::WriteIntent) -> $crate::AdmitOutcome {
            Ok($crate::AdmitOutcome::Granted)
        });
    };
    (@admit_read) => {
        $crate::plain_calls!(@fn admit_read<>(_this, _intent: $crate::ReadIntent) -> $crate::AdmitOutcome {
            Ok($crate::AdmitOutcome::Granted)
        });
    };
    (@reads_are_moving) => { $crate::plain_calls!(@fn reads_are_moving<>(_this) -> bool { Ok(false) }); };
    (@bases) => {
        $crate::plain_calls!(@fn bases<>(this, key: $crate::Key) -> Vec<$crate::Root> {
            match this.look_up(key, None).await {
                Err($crate::Error::NotFound(_)) => Ok(Vec::new()),
                newest => Ok(vec![newest?]),
            }
        });
    };
    (@check) => {
        $crate::plain_calls!(@fn check<'b>(
            _this, _tops: Vec<$crate::plain::Address>, _is_awaited: $crate::IsAwaited<'b>
        ) -> () {
            Err($crate::Error::Invalid("this gateway checks no trees".into()))
        });
    };
    (@time) => {
        $crate::plain_calls!(@fn time<>(_this, _key: $crate::Key) -> $crate::GridTime {
            Err($crate::Error::Invalid("this gateway does not tell the time".into()))
        });
    };
    (@ticket) => {
        $crate::plain_calls!(@fn ticket<>(_this, _key: $crate::Key) -> $crate::RootTicket {
            Err($crate::Error::Invalid("this gateway gives no tickets".into()))
        });
    };
    (@void_tickets) => {
        $crate::plain_calls!(@fn void_tickets<>(_this) -> () {
            Err($crate::Error::Invalid("this gateway gives no tickets".into()))
        });
    };
    (@take_leader_calls) => { fn take_leader_calls(&self) -> u64 { 0 } };
    (@link_counts) => { fn link_counts(&self) -> Option<$crate::LinkCounts> { None } };
    // `async_trait` does not look into macros, so this spells out the signature that it would give the call.
    (@fn $call:ident<$($borrow:lifetime)?>($this:ident $(, $name:ident: $type:ty)*) -> $reply:ty $body:block) => {
        fn $call<'a, $($borrow,)? 'future>(
            &'a self $(, $name: $type)*
        ) -> std::pin::Pin<Box<dyn Future<Output = $crate::Result<$reply>> + Send + 'future>>
        where
            'a: 'future,
            $($borrow: 'future,)?
        {
            let $this = self;
            Box::pin(async move { $body })
        }
    };
}
