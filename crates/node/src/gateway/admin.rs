//! The operator's calls.

use async_trait::async_trait;
use gridvault_api::{AdminApi, Order, Result, Status, Ticket};

use super::{Gateway, route::Retries};

#[async_trait]
impl AdminApi for Gateway {
    async fn status(&self) -> Result<Status> {
        Retries::new(&self.context).run(|| self.call_the_roll()).await
    }

    async fn order(&self, order: Order) -> Result<Ticket> {
        self.obey(order).await
    }
}
