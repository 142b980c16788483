# A new token of the API undid the desk's plan

**Found by** an independent check of plans and keys.

**Showed.** A booking system's token was replaced, and the owner applied a change and copied it to the API. The new token sent an edit of the old copy, which was taken without `force`.

**Cause.** A token that had fetched nothing was taken to know any plan that no token had sent.

**Fix.** It knows the API's plan only if the API has never seen another. The API also notes its plan when it starts.

**Tests.** `SeenPlans.ANewTokenKnowsNoPlanThatWasCopiedInOverAnother`, and `api/new-token-undoes-desks-plan.py`.

**Cost.** Once the plan has changed, each new token must fetch it before it sends one.
