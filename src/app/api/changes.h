#pragma once

// The requests that change something. Each throws ApiFailure unless it is done.

#include "app/api/call.h"
#include "app/console/rights_edits.h"

namespace lockstep::api {

/// For the field `feed`, or all feeds, and until `until` or `for`.
HttpResponse give_control(const ApiCall& call, const ControlRecord& control);
HttpResponse set_latency(const ApiCall& call);
HttpResponse extend_match(const ApiCall& call);
HttpResponse switch_channels(const ApiCall& call);
/// Without `for`, it ends the mutes.
HttpResponse mute_sites(const ApiCall& call);
HttpResponse end_match(const ApiCall& call);

/// `name` and `members` are the fields that hold those parts of a RightsOrder.
HttpResponse edit_rights(RightsEditor editor, const char* name, const char* members,
                         const ApiCall& call);
HttpResponse file_rights(const ApiCall& call);
HttpResponse revoke_key(const ApiCall& call);
HttpResponse order_node(Verb verb, const ApiCall& call);

HttpResponse make_token(const ApiCall& call);
HttpResponse revoke_token(const ApiCall& call);

}  // namespace lockstep::api
