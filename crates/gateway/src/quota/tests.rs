use std::sync::Arc;

use larkspur_rollup::bundle::Digest;
use larkspur_wire::Time;

use super::*;
use crate::PutRefusal;
use crate::notebook::{Files, Memory, Notebook};

const SECOND: Duration = Duration::from_secs(1);

/// An account that earns a byte a second, up to 1,024.
async fn account(files: &Arc<Memory>) -> Account {
    let (quota, notebook) =
        (Arc::new(Quota::new(1024, 1024 * SECOND)), Notebook::new(files.clone()));
    let account = Account { quota, key: [0; 32], notebook, clock: Arc::new(|| Time(0)) };
    account.recall().await.unwrap();
    account
}

fn id(number: u32) -> PutId {
    Digest::of(&number.to_le_bytes()).into()
}

async fn pay(bill: Bill) -> Result<(), PutRefusal> {
    bill.open().await?;
    bill.charge().await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_spent_quota_says_how_long_to_wait_and_a_failed_put_costs_nothing() {
    let account = account(&Arc::default()).await;
    assert_eq!(pay(account.bill(id(0), 1000)).await, Ok(()));
    assert_eq!(pay(account.bill(id(1), 100)).await, Err(PutRefusal::QuotaSpent(76 * SECOND)));
    tokio::time::sleep(76 * SECOND).await;
    account.bill(id(1), 100).open().await.unwrap();
    assert_eq!(account.quota.check(1), Err(SECOND));
    account.settle(id(1), || Fate::Unpublished);
    assert_eq!((account.quota.check(100), account.quota.check(5000)), (Ok(()), Err(924 * SECOND)));
}

#[tokio::test(start_paused = true)]
async fn a_file_of_the_last_release_keeps_its_debt_and_a_rewritten_one_its_holds() {
    let (files, file) = (Arc::new(Memory::default()), format!("quotas/{}", "00".repeat(32)));
    files.replace(&file, "0 500\n").unwrap();
    let first = account(&files).await;
    first.bill(id(0), 300).open().await.unwrap();
    for number in 1..1000 {
        first.bill(id(number), 100).open().await.unwrap();
        first.settle(id(number), || Fate::Unpublished);
    }
    first.notebook.flush().await.unwrap();
    assert!(files.read(&file).unwrap().lines().count() < 300);
    assert_eq!(account(&files).await.quota.check(225), Err(SECOND));
}

#[tokio::test(start_paused = true)]
async fn a_lowered_quota_is_full_after_one_period() {
    let files = Arc::new(Memory::default());
    files.replace(&format!("quotas/{}", "00".repeat(32)), "0 500000\n").unwrap();
    assert_eq!(account(&files).await.quota.check(1024), Err(1024 * SECOND));
}
