#pragma once

#include "app/api/call.h"
#include "core/remote/messages.h"

namespace lockstep::api {

/// Asks the host in the field `host`, through the set. Throws ApiFailure unless it has done so.
HttpResponse call_host(RemoteAction action, const ApiCall& call);

}  // namespace lockstep::api
