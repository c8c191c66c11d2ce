# What goes on a page

A page is the shared part of a slate ([slates.md](slates.md)). It decides `intent_coverage`, and with the
personal groups it decides `feed_lift`. Figures are from `benchmarks/feed/`: the simulator's shoppers, unchanged,
on the real index, pool and re-ranker, 1M items, 300 users with 3 sessions each, one seed, and the initial model
of the time. Rows share their users, but differences below about 0.03 in lift or 0.01 in coverage are noise.
The re-ranker changed between the tables, so compare within a table only.

## Dealing items to pages

| Variant | Lift, 100 categories | Coverage | Lift, 1,000 categories | Coverage |
|---|--:|--:|--:|--:|
| Base: 16 pages, 20% of a page spread evenly over categories, personal score 32 | 1.92 | 0.925 | 1.63 | 0.734 |
| A category's consecutive ranks on one page, not interleaved | 1.65 | 0.922 | 1.54 | 0.749 |
| 5% spread evenly | 2.01 | 0.929 | 1.73 | 0.758 |
| 40% spread evenly | 1.82 | 0.913 | 1.50 | 0.709 |
| No personal groups | 1.68 | 0.904 | 1.32 | 0.691 |
| Personal score 80 | 2.05 | 0.924 | 1.82 | 0.742 |
| 8 pages | 1.82 | 0.888 | 1.60 | 0.710 |

**The main wrong guess** was to reserve part of each page for one item of as many categories as possible, to
raise coverage. It lowered coverage as well as lift. The device displays a third of each slate, so a lone item
of a rare category is often used up before it is needed, while the popular categories, where most intents go,
run out. The reserve is gone.

The first version also ordered a page as one item of every category, then a second of each, and so on. Personal
groups displace the end of a page, so they displaced only the depth of the most popular categories. A prefix now
keeps the proportions.

Interleaving is the largest single gain. Without it a page held the top ranks of some categories and the low
ranks of others, and the re-ranker took that for a difference between the categories. Catalogs with few pages
still use consecutive ranks, because there interleaving makes every group overlap every page.

## Demand and personal groups

The server knows only sales ranks. A category's demand is the sum of `(rank + offset) ** -exponent` over its
items, and pages are apportioned to it.

| Variant | Lift, 100 categories | Coverage | Lift, 1,000 categories | Coverage |
|---|--:|--:|--:|--:|
| Base: offset 200, exponent 1.5, 16 pages, 4 personal groups of score 64 | 2.17 | 0.930 | 1.95 | 0.757 |
| Exponent 2 | 2.22 | 0.910 | 2.09 | 0.713 |
| Offset 2,000, exponent 2 | 2.15 | 0.936 | 1.85 | 0.772 |
| Shares proportional to demand to the power 1.3 | 2.34 | 0.901 | 2.23 | 0.693 |
| To the power 0.8 | 2.04 | 0.933 | 1.66 | 0.725 |
| 32 pages | 2.19 | 0.944 | 1.96 | 0.769 |
| 6 personal groups | 2.24 | 0.928 | 1.95 | 0.736 |
| Personal score 110 | 2.21 | 0.930 | 2.02 | 0.755 |
| Clusters not split by style and price | 2.20 | 0.930 | 1.90 | 0.754 |
| Clusters of at most 1,024 items, not 4,096 | 2.12 | 0.926 | 1.89 | 0.762 |
| No variety penalty in server scores | 2.22 | 0.931 | 1.99 | 0.748 |

Lift and coverage trade off, and lift has more room above its bound, so I took the coverage side: 32 pages, an
offset of 0.15% of the catalog, exponent 2, 4 personal groups. Splitting clusters is neutral for these shoppers,
for whom a closer style just pays for a worse sales rank; it stays because a real category of 100,000 items is
too broad to count as related. The variety penalty costs 2% and stays for the devices that show server order.

Scaling that offset down with the catalog was a mistake, found by a workload with 100,000 items and 400 categories:
a few hundred ranks cannot estimate 400 demands. There, offsets of 300, 1,500 and 6,000 gave a coverage of 0.836,
0.880 and 0.870, and a lift of 2.02, 1.91 and 1.81. The offset is now at least 1,500.

With 1,000 categories no variant reaches a coverage of 0.8. Three pages hold about 800 items, and
a third of the measured sessions start with one. A larger pool on the device would be the remedy.

## The learned model

The first API gave each gateway the weights, to score groups. Means over groups of mixed items hardly differ, and
every worker would have repeated the work. Instead one node plans the pages again for the served model, and
commits them like any change.

The model's history-free score enters at equal popularity. Using the whole score would have put the popularity
weight into the `group_score` feature a second time, for page items only, and let a defective model invert the
sales ranks. It scales a category's demand by at most a factor of e, and picks among 4 best sellers for each slot.

With category biases as its only history-free feature, after 10 versions (one seed, 400 users):

| Variant | Lift of server order | `feed_lift` |
|---|--:|--:|
| Pages planned without the model | 1.174 | 2.203 |
| 128 score points for a unit of log odds, demand gain 2 | 1.220 | 2.233 |
| Demand gain 6 | Not measured | 2.271 |
| 400 points, demand gain 6 | 1.276 | Not measured |

Training lowers the popularity weight to about half of its prior, so the fixed 128 understated the rest. The scale
now follows that weight, up to 512, and the demand gain is 4, which leaves room for the biases to grow. The model
then gained two price features, the first that distinguish items within a category.
The manual of release 0.1.0 has the result over three seeds: 6 to 11% on server order, and 1 to
3% on the re-ranked feed. The second is small, as the device applies the same priors to whatever it receives.

## Planning cost

| Version | 1M items | 10M items |
|---|--:|--:|
| Read every group, 16 pages | 1.0 s | 10.1 s |
| Read the 8,192 groups with the best sellers, 32 pages | 0.4 s | 1.1 s |

Planning holds the commit lease, so at 10M items the first version delayed removals by 10 s. It also took 120 MB
at 1M items, which showed in a simulation's `memory_growth_ratio`.

## A small catalog left items unserved

A test that expected all 340 items of a catalog found 327. The last items of a page are displaced in nearly every
slate, and exploration skips their groups because they overlap the page. A small catalog now gets enough pages
for each item to lie in some page's longest core, and its pages end with repeats.
