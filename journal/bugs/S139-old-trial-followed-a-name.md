# S139: the trial of a job that 0.6.0 accepted followed a name

**Found by** the developer who fixed the settings (a model), as a gap in those fixes.

**How it showed.** As in S76, an open job's next step ran on a vendor's `listed_only` model after two renames. This job was from before the upgrade.

**Cause.** Release 0.6.0 stored no ids for a trial.

**Fix.** Such a job's trial passes over a name that the settings know another model to have had. The step then runs on the models that it could use without a trial. Release 0.6.0 kept no record of the renames that it committed itself, so those cannot be seen.

**Tests.** `tests/settings/test_names_through_an_upgrade.py`.
