# api-apply-undoes-other-tokens

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** Two administrators each fetch the plan from the API. Bert takes rome's right out and applies. Anna then adds an output to her copy
and applies, without `force`. Right outcome: "to undo someone else's change, it needs --force", so Anna is refused, and rome stays without the feed.
With the argument `control`, Anna fetches the plan after Bert's change.

**Seen.** 3 of 3. A withdrawal that had 200 is undone by another token's apply, with 200 and no `force`, and the site plays again. The answer does
list the grant under `changes`. The control passes.

**Cause** (by reading). `apply_in_turn` (src/app/api/long_commands.cpp) runs every token's plan against one `.admitted`, so `has_changed_since` knows
every change. `GET plan` gives no version that a POST could name.

**Fix.** The API stores which plan each token last fetched or sent. A token that has not seen the present one needs `force`. A version for the caller
to name would be exact, but today's callers name none, and they must be safe too.

**A wrong guess.** Plans were first compared by `meaning_of`, and the script still failed: that is for nodes' files, and leaves `rights` out. They are
compared by their text.

**Left.** A token that fetches the new plan and then sends an edit of its old copy is believed.

`SeenPlans.ATokenKnowsAnothersPlanOnlyOnceItHasFetchedIt` and `tests/cases/api/api-apply-undoes-other-tokens.py` show it.
