#pragma once

// The requests that read the sources' status ports. Those know of a site while its edges are down.

#include "app/api/call.h"

namespace lockstep::api {

HttpResponse show_status(const ApiCall& call);
HttpResponse show_feed(const ApiCall& call);
HttpResponse show_site(const ApiCall& call);

}  // namespace lockstep::api
