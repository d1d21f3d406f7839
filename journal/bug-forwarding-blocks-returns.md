# Forwarding overloaded an origin, and its tasks never returned

**Found by** a model that tested the policies from outside.

**How it showed.** Shedding five cameras took their origin to 947 of 1,000 Mbit/s. They stayed away after the burst, with 7 of 24 slots in use.

**Cause.** A background move tested its forwarding only against the capacity. The site was then overloaded, which stopped the returns that alone could relieve it.

**Fix.** A background move must keep its origin's uplink under the high watermark. A return that lowers the uplink is tested by the low watermark alone, and the uplink that it takes twice until its cutover is no reason to shed. The checker's `SiteLoad` and `DueMoves` follow both rules.

Our first version planned returns during every overload. That shifted the planning interval at all sites for no gain, so it does so only while the uplink is over the low watermark.

It costs this: such a task now blocks a drain as `no_forwarding_uplink`, until an `offload` moves it.

**Test.** The two forwarding cases of `SheddingInterferenceTest`.
