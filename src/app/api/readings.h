#pragma once

// The requests that read the log of decisions. An operator's token that is limited to some feeds is
// shown only those.

#include "app/api/call.h"

namespace lockstep::api {

HttpResponse list_matches(const ApiCall& call);
HttpResponse list_rights(const ApiCall& call);
HttpResponse list_controls(const ApiCall& call);
HttpResponse list_revocations(const ApiCall& call);
HttpResponse list_history(const ApiCall& call);
HttpResponse list_keepers(const ApiCall& call);
HttpResponse site_schedule(const ApiCall& call);

/// A site's token may name no other, and need name none. Empty if an operator names none.
std::string site_in(const ApiCall& call);
/// The same, but it must be named.
std::string required_site_in(const ApiCall& call);
/// By feed: when any of the site's edges has a right to it, in order.
std::map<std::string, std::vector<Period>> rights_of_site(const InForce& state,
                                                          const std::string& site,
                                                          const ApiToken& token);

}  // namespace lockstep::api
