#pragma once

// The requests that run a command as a process of its own; see own_command.h.

#include "app/api/call.h"

namespace lockstep::api {

HttpResponse show_report(const ApiCall& call);
HttpResponse show_statement(const ApiCall& call);
/// Runs `doctor` or `check` on the node beside the API.
HttpResponse examine_node(const char* command, const ApiCall& call);
HttpResponse show_plan(const ApiCall& call);
HttpResponse apply_plan(const ApiCall& call);

}  // namespace lockstep::api
