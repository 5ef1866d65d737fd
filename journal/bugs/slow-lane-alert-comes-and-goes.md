# The alert for a slow lane came and went while the lane lost packets

**Status:** fixed.

**Found by** [a test that failed by chance](../tests-that-failed-by-chance.md), and then shown between two network namespaces.

**How it showed.** One of three lanes of 100 Mbit/s lost packets under a steady train, and its state was read twice a second for 40 s.
At 10% loss it carried 2% of the bytes, and was `slow` in 76 of the 78 readings after the first such; at 20%, in 73 of 78. The others
said `up` or `silent`. At 5% it still carried 15%, and was mostly `up`.

**Cause.** `StileLaneSlow` needed the state at every scrape for five minutes. With few peers, one other reading ended it or began the wait anew.

**Fix.** The rule compares averages over two minutes.

**Cost.** It fires, and ends, about a minute later.

**Test.** "a lane that loses packets is one alert" in tests/operations/alerts_test.yml, which fails without the fix.
