use super::*;

#[tokio::test(start_paused = true)]
async fn a_spent_quota_says_how_long_to_wait_and_a_failed_put_costs_nothing() {
    let (quota, second) = (Quota::new(1024, Duration::from_secs(1024)), Duration::from_secs(1));
    assert_eq!([1000, 100].map(|it| quota.spend(it).map(drop)), [Ok(()), Err(76 * second)]);
    tokio::time::sleep(76 * second).await;
    let spent = quota.spend(100).unwrap();
    assert_eq!(quota.check(1), Err(second));
    spent.refund();
    assert_eq!((quota.check(100), quota.check(5000)), (Ok(()), Err(924 * second)));
}
