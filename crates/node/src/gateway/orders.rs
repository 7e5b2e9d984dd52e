//! An administrator's orders: those that change the map, and those about tokens and the log.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use gridvault_api::{Act, Deed, DeedId, Error, Grant, Issued, MAX_DEEDS, NewToken, Order, Result, Serial, Ticket};
use gridvault_protocol::{
    map::{NodeId, Standing},
    state::OFFICE,
};
use gridvault_wire::{
    Fault,
    access::{FileDeeds, Issue, KnowsRevoked, ReadDeeds, ReadDomains, ReadTokens},
    control::Submit,
};
use tokio::time::timeout;

use super::{Gateway, retries::Retries};

const ORDER_PATIENCE: Duration = Duration::from_secs(5);
/// The order is in the map by then, which must not have to wait for a chain that cannot be written.
const FILING_PATIENCE: Duration = Duration::from_secs(1);
const REVOCATION_PATIENCE: Duration = Duration::from_secs(3);
const LOGS_AT_ONCE: usize = 32;

impl Gateway {
    pub(super) async fn obey(&self, order: Order) -> Result<Ticket> {
        match order {
            Order::CreateToken(token) => self.create_token(token).await,
            Order::RevokeToken { name, serial } => self.revoke_token(name, serial).await,
            Order::ListTokens => self.tokens(None).await.map(Ticket::Tokens),
            Order::ListDomains => {
                let read =
                    || self.ask_leader_of(OFFICE, |leader| ReadDomains { leader, readable: self.grant.readable() });
                Retries::new(&self.context).run(read).await.map(Ticket::Domains)
            }
            Order::ReadLog { after } => Retries::new(&self.context).run(|| self.deeds(after)).await.map(Ticket::Deeds),
            order @ Order::Preview { .. } => self.submit(Submit { order, deed: None }).await,
            order => self.decree(order).await,
        }
    }

    fn deed(&self, order: Order) -> Deed {
        let id = DeedId { time_ms: self.context.host.wall_clock_ms(), nonce: self.context.host.random() };
        Deed::new(id, &self.grant, Act::Ordered(order))
    }

    /// The order and its deed enter the map together. The map keeps only the last few deeds, so they are then filed
    /// in a chain, with any that could not be filed in their time.
    async fn decree(&self, order: Order) -> Result<Ticket> {
        let deed = self.deed(order.clone());
        let earlier = self.context.map()?.access.deeds.clone();
        let ticket = self.submit(Submit { order, deed: Some(deed.clone().into()) }).await?;
        let deeds = earlier.into_iter().chain([deed]).collect();
        let _ = timeout(FILING_PATIENCE, self.ask_leader_of(OFFICE, |leader| FileDeeds { leader, deeds })).await;
        Ok(ticket)
    }

    async fn submit(&self, request: Submit) -> Result<Ticket> {
        self.context.ask_the_active_coordinator(&request, ORDER_PATIENCE).await
    }

    async fn create_token(&self, token: NewToken) -> Result<Ticket> {
        let insecure = || Error::Invalid("this grid runs with --insecure, and has no tokens".into());
        let key = self.token_key.as_ref().ok_or_else(insecure)?;
        token.check()?;
        let deed = self.deed(Order::CreateToken(token.clone()));
        let issue = || self.ask_leader_of(OFFICE, |leader| Issue { leader, token: token.clone(), deed: deed.clone() });
        Ok(Ticket::Token(key.sign(&Retries::new(&self.context).run(issue).await?)))
    }

    /// Returns once every node that can be reached refuses the token. The others will before they serve anything new.
    async fn revoke_token(&self, name: String, serial: Option<Serial>) -> Result<Ticket> {
        // The name goes into the map, with the order's deed.
        NewToken::check_name(&name)?;
        let serial = match serial {
            Some(serial) => serial,
            None => self.token(&name).await?.grant.serial,
        };
        if serial == self.grant.serial || serial == Grant::authority().serial {
            return Err(Error::Invalid("a token cannot revoke itself; make another administrator first".into()));
        }
        let ticket = self.decree(Order::RevokeToken { name, serial: Some(serial) }).await?;
        let map = self.context.map()?;
        let request = KnowsRevoked { grid: map.grid, serial };
        let ask = async |node: NodeId| self.context.ask(node, &request, REVOCATION_PATIENCE).await;
        let members = map.nodes.iter().filter(|(_, member)| member.standing != Standing::Forgotten);
        if join_all(members.map(|(node, _)| ask(*node))).await.iter().any(|it| matches!(it, Err(Fault::NotNow(_)))) {
            return Err(Error::Unavailable("a node that is up has not yet learnt of the revocation".into()));
        }
        Ok(ticket)
    }

    async fn token(&self, name: &str) -> Result<Issued> {
        self.tokens(Some(name)).await?.pop().ok_or_else(|| Error::NotFound(format!("there is no token named {name}")))
    }

    async fn tokens(&self, name: Option<&str>) -> Result<Vec<Issued>> {
        let read = || self.ask_leader_of(OFFICE, |leader| ReadTokens { leader, name: name.map(Into::into) });
        Retries::new(&self.context).run(read).await
    }

    async fn deeds(&self, after: DeedId) -> Result<Vec<Deed>> {
        let map = self.context.map()?;
        let read = |supernode| self.ask_leader(supernode, move |leader| ReadDeeds { leader, after });
        let pages: Vec<_> = map.supernodes.values().map(read).collect();
        let mut pages = stream::iter(pages).buffer_unordered(LOGS_AT_ONCE);
        let mut deeds: Vec<_> = map.access.deeds.iter().filter(|deed| deed.id > after).cloned().collect();
        while let Some(page) = pages.next().await {
            deeds.extend(page?);
            deeds.sort_by_key(|deed| deed.id);
            deeds.dedup();
            deeds.truncate(MAX_DEEDS);
        }
        Ok(deeds)
    }
}
