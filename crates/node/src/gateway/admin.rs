//! The operator's calls.

use async_trait::async_trait;
use gridvault_api::{AdminApi, AdminCommand, AdminReply, Error, Result, Status};

use super::{Gateway, retries::Retries};

#[async_trait]
impl AdminApi for Gateway {
    async fn status(&self) -> Result<Status> {
        let view = self.view().await?;
        if view.may_be_cut_off() {
            let (up, all) = (view.nodes_up(), view.nodes.len());
            return Err(Error::Unavailable(format!(
                "this node hears only {up} of {all} nodes, and cannot tell whether they are down or it is cut off"
            )));
        }
        Ok(view)
    }

    async fn view(&self) -> Result<Status> {
        Retries::new(self).run(|| self.call_the_roll()).await
    }

    async fn execute(&self, command: AdminCommand) -> Result<AdminReply> {
        self.obey(command).await
    }
}
