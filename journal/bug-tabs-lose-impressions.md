# Merging two tabs' histories lost impressions of campaigns

A model-run review suspected it, and a unit test confirmed it. The merge compared whole entries of campaign, day and count. After two tabs had
counted from 1 to 3 and to 2, the result was 2 instead of 4, so the campaign exceeded its daily cap. An edit from yesterday also replaced today's count.

Fix: An edit adds its increase to the stored count, and the later day takes precedence. An unsaved impression that a tab applies again after
midnight counts for the new day.

Cost: If a tab closes during its own commit, the impressions of that commit can count twice. Tabs that are visible at once learn each other's
counts at each save, which follows each sync and the end of each session.

Test: `history-edits.test.ts`.
