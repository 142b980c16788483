#include "app/api/endpoints.h"

#include "app/api/changes.h"
#include "app/api/long_commands.h"
#include "app/api/readings.h"
#include "app/api/remote_hosts.h"
#include "app/api/status.h"

namespace lockstep {
namespace {

using namespace api;
using namespace field;
using enum ApiEndpoint::Access;
using std::bind_front;

constexpr bool kRequired = true;

/// `subject` is the field that names what the control is about.
auto control(RecordKind kind, bool in_force, const char* subject = "") {
  return [=](const ApiCall& call) {
    return give_control(call, {.kind = kind,
                               .subject = call.text(subject),
                               .in_force = in_force,
                               .argument = kind == RecordKind::kPin ? call.text("relay") : ""});
  };
}

HttpResponse set_slate(const ApiCall& call) {
  return give_control(call, {.kind = RecordKind::kSlateOn, .in_force = call.text("state") == "on"});
}

HttpResponse show_token(const ApiCall& call) { return json_response(call.token.json()); }

HttpResponse list_tokens(const ApiCall& call) {
  Json tokens = Json::array();
  for (const ApiToken& token : call.backend.tokens.all()) tokens.push_back(token.json());
  return json_response({{"tokens", tokens}});
}

HttpResponse show_description(const ApiCall& /*call*/) { return json_response(api_description()); }

const ApiField kFeed{"feed", &kName, "For this feed alone, and not for all"};
const ApiField kSite{"site", &kName, "A site's token need not give it, and can give no other"};
const ApiField kMatch{"match", &kName, "A match of the plan", kRequired};
const ApiField kEdge{"edge", &kName, "The edge's name", kRequired};
const ApiField kRelay{"relay", &kName, "The relay's name", kRequired};
const ApiField kHost{"host", &kName, "Any host, which is reached through the set", kRequired};
const ApiField kWhat{"what", &kNamesOrAll, "Feeds or matches", kRequired};
const ApiField kForce{"force", &kFlag,
                      "Even if that changes other rights, or the plan lacks a name"};
const ApiField kAfter{
    "after", &kEntry,
    "The `entry` of an answer. If anything was decided since, nothing is changed"};

// clang-format off
const std::vector<ApiEndpoint> kEndpoints{
    {"GET", "token", kAnyToken, "Show the caller's own token", {}, show_token, "Token"},
    {"GET", "openapi.json", kAnyToken, "Show this description", {}, show_description, "Description"},
    {"GET", "site-status", kAnyToken, "Show one site's state in each of its feeds",
     {kSite}, show_site, "SiteStatus"},
    {"GET", "schedule", kAnyToken, "List one site's matches and rights",
     {kSite}, site_schedule, "Schedule"},
    {"GET", "report", kAnyToken, "Say what each site played and missed",
     {{"match", &kName, "A match, with each site's availability"},
      {"from", &kDate, "The first capture time"},
      {"to", &kDate, "The capture time at which to stop"},
      kSite, kFeed,
      {"format", &kText, "JSON by default; or CSV with a row for each site, gap or output", false,
       {"json", "csv", "gaps-csv", "outputs-csv"}}},
     show_report, "Report"},
    {"GET", "statement", kAnyToken, "Sign what one site got, and whose fault each gap was",
     {kSite, {"match", &kName, "This match alone, and not all"},
      {"from", &kDate, "The first capture time, for a span in place of the matches"},
      {"to", &kDate, "The capture time at which to stop"},
      {"format", &kText, "The signed JSON by default; or a bundle of it, its page and its minisig",
       false, {"json", "bundle"}}},
     show_statement, "Statement"},

    {"GET", "status", kOperator, "Show every feed, with its alarms and sites",
     {}, show_status, "Status"},
    {"GET", "feed-status", kOperator, "Show one feed, with its nodes and timeline too",
     {{"feed", &kName, "The feed's name", kRequired}}, show_feed, "FeedStatus"},
    {"GET", "matches", kOperator, "List the matches, with the ends that are in force",
     {}, list_matches, "Matches"},
    {"GET", "rights", kOperator, "List the grants, groups and sites", {}, list_rights, "Rights"},
    {"GET", "controls", kOperator, "List the controls in force", {}, list_controls, "Controls"},
    {"GET", "revocations", kOperator, "List the revoked keys", {}, list_revocations, "Revocations"},
    {"GET", "keepers", kOperator, "Say which servers keep the log, and whether they can vote",
     {}, list_keepers, "Keepers"},
    {"GET", "history", kOperatorOfAllFeeds, "List 1,000 entries of the log, with their authors",
     {{"from_entry", &kNumber, "The first to list"}}, list_history, "History"},

    {"POST", "extend", kOperator, "Put off a match's end, with its rights, alarms and report",
     {kMatch, {"by", &kText, "Such as 30m"},
      {"until", &kDate, "Or the new end, which makes the request safe to repeat"},
      {"force", &kFlag, "Even if sites then get part of another match on the same feed"}},
     extend_match, "Moved"},
    {"POST", "end", kOperator, "End a match now", {kMatch}, end_match, "Moved"},
    {"POST", "off-air", kOperator, "Quiet the alarms until the next match, or a stated end",
     {kFeed, {"until", &kDate, "When it ends"}, {"for", &kText, "Or how long it lasts, as 15m"}},
     control(RecordKind::kOffAir, true)},
    {"POST", "on-air", kOperator, "Arm the alarms again",
     {kFeed}, control(RecordKind::kOffAir, false)},
    {"POST", "mute", kOperatorOfAllFeeds, "Quiet the alarms of some sites or hosts for a time",
     {{"sites", &kNames, "Sites or hosts", kRequired}, {"for", &kText, "Such as 2h", kRequired}},
     mute_sites},
    {"POST", "unmute", kOperatorOfAllFeeds, "Arm their alarms again",
     {{"sites", &kNames, "Sites or hosts", kRequired}}, mute_sites},
    {"POST", "slate", kOperator, "Cut a feed to its slate, or back",
     {{"state", &kText, "When off, it still goes up if the input fails", kRequired, {"on", "off"}},
      kFeed},
     set_slate},
    {"POST", "latency", kOperator, "Change the latency at all sites, at one frame",
     {{"latency", &kText, "Such as 1500ms, or default", kRequired}, kFeed}, set_latency},
    {"POST", "switch", kOperatorOfAllFeeds, "Change some sites' channel to a feed, at one frame",
     {{"feed", &kName, "The feed to change to", kRequired},
      {"sites", &kNamesOrAll, "Groups, sites, edges or regions", kRequired},
      {"at", &kDate, "By default in 5 s"}, {"cancel", &kFlag, "Take back such switches that are to come"}},
     switch_channels},
    {"POST", "pin", kOperator, "Keep an edge on one relay while that relay works",
     {kEdge, kRelay, kFeed}, control(RecordKind::kPin, true, "edge")},
    {"POST", "unpin", kOperator, "Let an edge choose its relay again",
     {kEdge, kFeed}, control(RecordKind::kPin, false, "edge")},
    {"POST", "ban", kOperator, "Have nodes use a relay only as a last resort",
     {kRelay, kFeed}, control(RecordKind::kBan, true, "relay")},
    {"POST", "unban", kOperator, "Let nodes use a relay again",
     {kRelay, kFeed}, control(RecordKind::kBan, false, "relay")},

    {"POST", "grant", kOperator, "Give groups, sites or edges feeds or matches",
     {kWhat, {"to", &kNamesOrAll, "Groups, sites, edges or regions", kRequired},
      {"from", &kDate, "When a right to a feed begins"}, {"until", &kDate, "When it ends"}, kForce},
     bind_front(edit_rights, grant_rights, "what", "to")},
    {"POST", "withdraw", kOperator, "Take feeds or matches from groups, sites or edges",
     {kWhat, {"to", &kNamesOrAll, "To whom they were granted", kRequired},
      {"keep_matches", &kFlag, "Take only the grants that name the feed"}, kForce},
     bind_front(edit_rights, withdraw_rights, "what", "to")},
    {"POST", "group", kOperatorOfAllFeeds, "Put sites or edges into a group, which may hold rights",
     {{"group", &kName, "The group's name", kRequired},
      {"members", &kNames, "Sites or edges", kRequired},
      {"remove", &kFlag, "Take them out of it"}, kForce},
     bind_front(edit_rights, define_group, "group", "members")},
    {"POST", "site", kOperatorOfAllFeeds, "Say which edges are the hosts of a site",
     {{"site", &kName, "The site's name", kRequired},
      {"edges", &kNames, "All its hosts", kRequired}, kForce},
     bind_front(edit_rights, define_site, "site", "edges")},

    {"POST", "trust", kAdministrator, "Say which hosts of a region have a trusted clock",
     {{"region", &kName, "The region's name", kRequired},
      {"nodes", &kNames, "All such hosts", kRequired}, kForce},
     bind_front(edit_rights, trust_clocks, "region", "nodes")},
    {"POST", "rights", kAdministrator, "Put a signed rights file into force",
     {{"file", &kText, "Its text", kRequired},
      {"force", &kFlag, "Even if it was not made from the rights in force"}},
     file_rights, "Done", 8 << 20},
    {"POST", "revoke", kAdministrator, "Shut a node or an operator out of the running set",
     {{"revocation", &kText, "The text of a file from `lockstep keys revoke`", kRequired},
      {"undo_since", &kNumber, "Also revert what that name has changed from this entry on"}},
     revoke_key},
    {"GET", "plan", kAdministrator, "Show the API's copy of the plan", {}, show_plan, "Plan"},
    {"POST", "apply", kAdministrator, "Put a plan into force, if it admits and revokes nobody",
     {{"plan", &kText, "Its TOML, which then replaces the API's copy. By default, that copy"},
      {"check", &kFlag, "Change nothing, and only compare"},
      {"force", &kFlag, "Even if that undoes someone else's change, or a grant or withdrawal"},
      {"keep_grants", &kFlag, "With force, keep the grants and withdrawals that lie over the plan"}},
     apply_plan, "Standing", 8 << 20},
    {"POST", "reload", kAdministrator, "Have the node beside the API read its file and key again",
     {}, bind_front(order_node, Verb::kReload)},
    {"POST", "drain", kAdministrator, "Have the relay beside the API hand its children over",
     {}, bind_front(order_node, Verb::kDrain)},
    {"GET", "check", kAdministrator, "Validate the file of the node beside the API",
     {}, bind_front(examine_node, "check"), "Examination"},
    {"GET", "doctor", kAdministrator, "Try the real network from the node beside the API",
     {}, bind_front(examine_node, "doctor"), "Examination"},

    {"GET", "host-doctor", kOperatorOfAllFeeds, "Try the real network from any host",
     {kHost}, bind_front(call_host, RemoteAction::kDoctor), "Examination"},
    {"GET", "logs", kOperatorOfAllFeeds, "Show the last lines of any host's log",
     {kHost, {"lines", &kNumber, "How many; by default 100"}},
     bind_front(call_host, RemoteAction::kLogs), "HostAnswer"},
    {"POST", "restart", kAdministrator, "Have any host stop its node and start it again",
     {kHost}, bind_front(call_host, RemoteAction::kRestart), "HostAnswer"},
    {"POST", "upgrade", kAdministrator, "Have any host go to the program that is installed there, on air",
     {kHost}, bind_front(call_host, RemoteAction::kUpgrade), "HostAnswer"},

    {"GET", "tokens", kAdministrator, "List the tokens", {}, list_tokens, "Tokens"},
    {"POST", "tokens", kAdministrator, "Make a token, which is shown only this once",
     {{"name", &kName, "One that no token has had", kRequired},
      {"role", &kText, "What it may do", kRequired, {kTokenRoles.begin(), kTokenRoles.end()}},
      {"feeds", &kNames, "Limits an operator's token to these"},
      {"site", &kName, "The site of a site's token"},
      {"until", &kDate, "When it ends, within 366 days"},
      {"for", &kText, "Or how long it lasts; by default 90d"}},
     make_token, "Token"},
    {"POST", "revoke-token", kAdministrator, "End a token now",
     {{"name", &kName, "The token's name", kRequired}}, revoke_token},
};
// clang-format on

}  // namespace

bool ApiEndpoint::admits(const ApiToken& token) const {
  if (token.role == TokenRole::kOperator)
    return access <= (token.is_limited() ? kOperator : kOperatorOfAllFeeds);
  return token.role == TokenRole::kAdministrator || access == kAnyToken;
}

const char* ApiEndpoint::needed_token() const {
  constexpr std::array kTokens{"any token", "an operator's token",
                               "an operator's token for all feeds", "an administrator's token"};
  return kTokens.at(static_cast<size_t>(access));
}

const std::vector<ApiEndpoint>& api_endpoints() {
  static const std::vector<ApiEndpoint> kAll = [] {
    std::vector<ApiEndpoint> all = kEndpoints;
    for (ApiEndpoint& endpoint : all) {
      if (endpoint.method == "POST") endpoint.fields.push_back(kAfter);
    }
    return all;
  }();
  return kAll;
}

}  // namespace lockstep
