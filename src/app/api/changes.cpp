#include "app/api/changes.h"

#include <fmt/format.h>

#include "app/api/own_command.h"
#include "app/api/preconditions.h"
#include "app/api/revoked_tokens.h"
#include "app/api/scope.h"
#include "app/keys/key_file.h"
#include "core/base/utc_text.h"
#include "core/control/mutes.h"
#include "core/control/switches.h"

namespace lockstep::api {
namespace {

using enum ApiFailure::Status;

/// A running node answers within a fraction of this.
constexpr auto kWaitForAdvice = 2s;
/// The log states each right of each holder, so two lists that fit a body could fill it many times.
constexpr size_t kMostRightsInAChange = 1'000'000;

class TokensChannel final : public OrderChannel {
 public:
  explicit TokensChannel(const ApiCall& call) : call_(call) {}

  /// The API goes on through other servers while the node beside it is down or frozen.
  std::string ask_beside(Verb verb, const DeskRequest& request) override {
    const ApiSettings& settings = call_.backend.settings;
    try {
      return settings.node.empty()
                 ? ""
                 : ask_node(settings.node_state_dir, {verb, request}, kWaitForAdvice);
    } catch (const NodeRefusal& refusal) {
      throw ApiFailure(kRefused, refusal.what());
    } catch (const std::runtime_error&) {
      return "";
    }
  }

  std::string check_latency(const DeskRequest& order) override {
    return call_.backend.log.check_latency(order);
  }

  DeskAnswer decide(const DeskRequest& /*request*/, const Drafter& draft) override {
    const ApiToken& token = call_.token;
    const auto draft_for_token = [&](const LogClient& client, const std::string& key) {
      require_preconditions(call_, client.log());
      Change change = draft(client, fmt::format("{} through {}", token.name, key));
      require_own_edits(token, client.log().facts(), change.edits);
      change.summary = with_remark(change.summary, std::string(kTokenRemark) + token.name);
      return change;
    };
    return call_.backend.log.decide(draft_for_token, call_.is_awaited);
  }

 private:
  const ApiCall& call_;
};

Json done_json(const DeskAnswer& answer, std::string notes) {
  const Outcome::Kind kind = answer.outcome.kind;
  failing_as(kind == Outcome::Kind::kUnknown   ? kUnknown
             : kind == Outcome::Kind::kRefused ? kRefused
                                               : kUnavailable,
             [&] { require_done(answer); });
  if (!notes.empty() && !notes.ends_with('\n')) notes += '\n';
  notes += caveats_of(answer);
  if (!notes.empty()) notes.pop_back();
  Json unaware = Json::array();
  for (const Keeper& source : answer.unaware) unaware.push_back(source.name);
  return {{"outcome", "done"},
          {"summary", answer.summary},
          {"entry", answer.outcome.index > 0 ? Json(answer.outcome.index) : Json()},
          {"notes", notes.empty() ? Json() : Json(notes)},
          {"unaware", unaware}};
}

HttpResponse done(const DeskAnswer& answer, const std::string& notes = {}) {
  return json_response(done_json(answer, notes));
}

/// For what is no entry of the log.
HttpResponse done(const std::string& summary, const std::string& notes) {
  DeskAnswer answer;
  answer.outcome.kind = Outcome::Kind::kDone;
  answer.summary = summary;
  return done(answer, notes);
}

HttpResponse move_end(const ApiCall& call, std::optional<Duration> more,
                      std::optional<UtcTime> until) {
  const DeskRequest request =
      request_to_move_end(call.text("match"), more, until, call.flag("force"));
  UtcTime end{};
  const DeskAnswer answer =
      TokensChannel(call).decide({}, [&](const LogClient& client, const std::string& /*author*/) {
        require_match(call.token, client.log().facts(), request.name);
        Change change = request.move_end(client.log().facts(), client.date());
        const auto edit =
            std::ranges::find(change.edits, fact::key(fact::kEnd, request.name), &Edit::key);
        end = unpack<UtcTime>(edit->value.value()).value();
        return change;
      });
  Json body = done_json(answer, {});
  body["until"] = utc_text(end);
  return json_response(body);
}

template <class T>
T file_in(const ApiCall& call, const char* name, T (*load)(const std::filesystem::path&)) {
  try {
    return load(MemoryFile(call.text(name)).path());
  } catch (const std::runtime_error&) {
    throw ApiFailure(kBadRequest,
                     fmt::format("{} is damaged, or the text of another kind of file", name));
  }
}

}  // namespace

HttpResponse give_control(const ApiCall& call, const ControlRecord& control) {
  call.refuse_both("until", "for");
  require_feed(call.token, call.text("feed"));
  const DeskRequest request{.kind = DeskRequest::Kind::kControl,
                            .records = {control},
                            .name = call.text("feed"),
                            .length = call.length("for"),
                            .until = call.date("until")};
  try {
    const auto [answer, advice] = TokensChannel(call).give_control(request);
    return done(answer, advice);
  } catch (const Disobeyed& failure) {
    throw ApiFailure(kPartial, failure.what());
  }
}

HttpResponse set_latency(const ApiCall& call) {
  return give_control(
      call, failing_as(kBadRequest, [&] { return latency_record(call.text("latency")); }));
}

HttpResponse extend_match(const ApiCall& call) {
  call.refuse_both("by", "until");
  const std::optional<Duration> more = call.length("by");
  const std::optional<UtcTime> until = call.date("until");
  if (!more && !until) throw ApiFailure(kBadRequest, "give by or until");
  return move_end(call, more, until);
}

HttpResponse switch_channels(const ApiCall& call) {
  const SwitchOrder order{call.text("feed"), call.names("sites"), call.date("at"),
                          call.flag("cancel")};
  return done(
      TokensChannel(call).decide({}, [&](const LogClient& client, const std::string& /*author*/) {
        return change_of_switch(client.log().facts(), order, client.date());
      }));
}

HttpResponse mute_sites(const ApiCall& call) {
  const MuteOrder order{call.names("sites"), call.length("for")};
  return done(
      TokensChannel(call).decide({}, [&](const LogClient& client, const std::string& author) {
        return change_of_mute(client.log().facts(), order, client.date(), author);
      }));
}

HttpResponse end_match(const ApiCall& call) { return move_end(call, std::nullopt, std::nullopt); }

HttpResponse edit_rights(RightsEditor editor, const char* name, const char* members,
                         const ApiCall& call) {
  const std::vector<std::string> names =
      call.given[name].is_array() ? call.names(name) : std::vector{call.text(name)};
  std::string notes;
  const RightsOrder order{.name = fmt::to_string(fmt::join(names, ",")),
                          .members = call.names(members),
                          .period = {call.date("from").value_or(Period{}.from),
                                     call.date("until").value_or(Period{}.until)},
                          .is_forced = call.flag("force"),
                          .removes = call.flag("remove"),
                          .lists_others = false,
                          .note = [&notes](const std::string& lines) { notes += lines; },
                          .keeps_matches = call.flag("keep_matches")};
  if (order.period.until <= order.period.from)
    throw ApiFailure(kBadRequest, "until must be after from");
  if (names.size() * order.members.size() > kMostRightsInAChange)
    throw ApiFailure(kBadRequest, "that is over a million rights; put the sites in a group");
  const DeskAnswer answer =
      TokensChannel(call).decide({}, [&](const LogClient& client, const std::string& author) {
        for (const std::string& one : names)
          require_feed_or_match(call.token, client.log().facts(), one);
        notes.clear();
        Rights rights;
        Change change = change_of_rights(client, author, editor, order, {}, rights);
        notes += warning_of_open_rights(rights);
        return change;
      });
  return done(answer, notes);
}

HttpResponse file_rights(const ApiCall& call) {
  const auto file = file_in<RightsFile>(call, "file", load_rights);
  return done(
      TokensChannel(call).decide({}, [&](const LogClient& client, const std::string& /*author*/) {
        return change_of_file(client.log(), file, call.flag("force"));
      }));
}

HttpResponse revoke_key(const ApiCall& call) {
  const ControlRecord revocation = file_in(call, "revocation", load_revocation);
  DeskAnswer answer = call.backend.log.revoke(revocation);
  answer.summary = describe(revocation);
  if (call.number("undo_since") == 0 || answer.outcome.kind != Outcome::Kind::kDone)
    return done(answer);
  try {
    return done(TokensChannel(call).undo(call.backend.settings.load_key(), revocation.subject,
                                         call.number("undo_since")),
                answer.summary);
  } catch (const ApiFailure& failure) {
    throw ApiFailure(failure.status == kUnknown ? kUnknown : kPartial,
                     fmt::format("{}. As for the undoing, {}", answer.summary, failure.what()));
  }
}

HttpResponse order_node(Verb verb, const ApiCall& call) {
  const ApiSettings& settings = call.backend.settings;
  require_setting(settings.node, "node");
  // The node asks for no key, so a server must show first that the API's still counts.
  call.backend.log.read(DeskRequest::Kind::kRead, [](const DecisionLog& /*log*/) {});
  try {
    return done(verb == Verb::kReload ? "the node is reloaded" : "the relay is draining",
                ask_node(settings.node_state_dir, {verb}));
  } catch (const NotRunning& failure) {
    throw ApiFailure(kUnavailable, failure.what());
  } catch (const NodeRefusal& refusal) {
    throw ApiFailure(kRefused, refusal.what());
  } catch (const std::runtime_error& silence) {
    throw ApiFailure(kUnknown, silence.what());
  }
}

HttpResponse make_token(const ApiCall& call) {
  call.refuse_both("until", "for");
  const UtcTime now = utc_now();
  const ApiToken token{
      .name = call.text("name"),
      .role = role_named(call.text("role")),
      .feeds = call.names("feeds"),
      .site = call.text("site"),
      .until = call.date("until").value_or(now + call.length("for").value_or(ApiToken::kUsualLife)),
      .made_by = call.token.name};
  // Its maker may be revoked in a log that this API has yet to read.
  if (!call.backend.log.last_known())
    refuse_if_revoked_in(call.backend.log.in_force()->decisions->facts(), call.token);
  Json made = token.json();
  made["token"] = call.backend.tokens.add(token, now);
  return json_response(made);
}

HttpResponse revoke_token(const ApiCall& call) {
  call.backend.tokens.revoke(call.text("name"));
  return done(fmt::format("the token {} is revoked", call.text("name")),
              share_revocations(call.backend.tokens, call.backend.log, call.token.name));
}

}  // namespace lockstep::api
