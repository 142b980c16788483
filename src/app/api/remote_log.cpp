#include "app/api/remote_log.h"

#include "app/api/failure.h"
#include "app/console/visit.h"
#include "core/control/already_so.h"
#include "core/link/admission.h"

namespace lockstep {
namespace {

using enum ApiFailure::Status;

constexpr Duration kWaitForTurn = 20s;
constexpr Duration kReadersWait = 100ms;
/// No further server is tried after this.
constexpr Duration kSearch = 10s;
constexpr Duration kAskAfterKeyEvery = 2s;
/// A request waits a little for the servers' word on the key, if their last is older.
constexpr Duration kWordOnKeyLasts = 4s;
constexpr Duration kWaitForWordOnKey = 1s;

Change drafted(const OrderChannel::Drafter& draft, const LogClient& client, const Signer& key) {
  try {
    return draft(client, name_of(key));
  } catch (const AlreadySo&) {
    throw;
  } catch (const ApiFailure&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw ApiFailure(kRefused, error.what());
  }
}

}  // namespace

const Rights& InForce::table() const {
  static const Rights kOpen = Rights::open_to_all();
  return decisions->table() ? *decisions->table() : kOpen;
}

RemoteLog::Turn RemoteLog::take_turn() {
  Turn turn(turns_, kWaitForTurn);
  if (!turn)
    throw ApiFailure(kUnavailable,
                     "nothing was changed, since earlier requests still wait for the servers");
  return turn;
}

DeskAnswer RemoteLog::visit(const Turn& /*turn*/,
                            const std::function<DeskAnswer(const Signer&)>& work) {
  const LocalTime end = local_now() + kSearch;
  const std::span<const HostPort> servers = settings_.servers;
  for (size_t tried = 1;; ++tried) {
    try {
      const Signer key = settings_.load_key();
      visit_ = std::make_unique<DeskVisit>(key, servers.subspan(server_ % servers.size(), 1));
      DeskAnswer answer = work(key);
      is_revoked_ = false;
      visited_at_ = local_now();
      return answer;
    } catch (const ApiFailure&) {
      throw;
    } catch (const RefusedChange& refusal) {
      throw ApiFailure(kRefused, refusal.what());
    } catch (const std::runtime_error& error) {
      for (const wire::Reason reason : {wire::Reason::kRevoked, wire::Reason::kExpired}) {
        if (std::string_view(error.what()).find(explain(reason)) != std::string_view::npos)
          is_revoked_ = true;
      }
      visited_at_ = local_now();
      ++server_;
      if (tried == servers.size() || local_now() > end)
        throw ApiFailure(kUnavailable, error.what());
    }
  }
}

void RemoteLog::refuse_if_revoked() {
  try {
    // Without a key that is good, no server can be asked whether it is revoked.
    std::ignore = settings_.load_key();
  } catch (const std::runtime_error& error) {
    throw ApiFailure(kUnavailable, error.what());
  }
  const LocalTime now = local_now();
  std::unique_lock lock(asking_mutex_);
  if (now > asked_at_ + kAskAfterKeyEvery &&
      (!asking_.valid() || asking_.wait_for(0s) == std::future_status::ready)) {
    asked_at_ = now;
    asking_ = std::async(std::launch::async, [this] { read_in_force(); });
  }
  const auto [asking, patience] = std::pair(asking_, asked_at_ + kWaitForWordOnKey - now);
  lock.unlock();
  if (is_revoked_ || now > visited_at_.load() + kWordOnKeyLasts) asking.wait_for(patience);
  if (is_revoked_) throw ApiFailure(kForbidden, "the API's own key is revoked, or has expired");
}

std::shared_ptr<const InForce> RemoteLog::in_force() {
  std::shared_ptr<const InForce> state = read_in_force();
  if (settings_.servers.size() == 1) return state;
  comparison_.get([&] { return leave_if_behind(state->decisions->position()); });
  return read_in_force();
}

std::optional<InForce> RemoteLog::last_known() {
  const std::lock_guard lock(asking_mutex_);
  return last_read_.decisions ? std::optional(last_read_) : std::nullopt;
}

std::shared_ptr<const FactMap> RemoteLog::first_confirmed() {
  if (const std::lock_guard lock(asking_mutex_); first_confirmed_) return first_confirmed_;
  const auto confirm = [this](const Signer& /*key*/) {
    DeskAnswer answer = client_.read(DeskRequest::Kind::kRead);
    if (answer.is_current == false)
      throw std::runtime_error("no server that answers can show that its log is the newest");
    // That goes by what the other keepers last said, which can be seconds old.
    if (client_.log().keepers().size() > 1) client_.read(DeskRequest::Kind::kSettle);
    return answer;
  };
  std::shared_ptr<const FactMap> facts = confirmation_.get([&] {
    FactMap read;
    change([&](const Turn& turn) {
      visit(turn, confirm);
      read = client_.log().facts();
    });
    return read;
  });
  const std::lock_guard lock(asking_mutex_);
  return first_confirmed_ = std::move(facts);
}

bool RemoteLog::leave_if_behind(const Position& have) {
  // In a vote the servers differ anyway.
  if (!Turn(turns_, kReadersWait)) return false;
  const auto [head, server] = others_.highest(server_ % settings_.servers.size(), have);
  if (head <= have) return false;
  has_changed_ = true;
  if (head <= read_in_force()->decisions->position()) return false;
  change([this, ahead = server](const Turn& /*turn*/) { server_ = ahead; });
  return true;
}

std::shared_ptr<const InForce> RemoteLog::read_in_force() {
  return recent_.get(
      [this] {
        // A vote can take seconds, and what was last read says how old it is.
        const Turn turn =
            last_read_.decisions && !has_changed_ ? Turn(turns_, kReadersWait) : take_turn();
        if (!turn) {
          InForce old = last_read_;
          if (local_now() > read_at_ + Neighbourhood::kSilence) old.is_current = false;
          return old;
        }
        DeskAnswer answer = visit(
            turn, [this](const Signer& /*key*/) { return client_.read(DeskRequest::Kind::kRead); });
        has_changed_ = false;
        const DecisionLog& log = client_.log();
        std::shared_ptr<const Decisions> decisions = last_read_.decisions;
        if (!decisions || decisions->position() != log.position())
          decisions = std::make_shared<Decisions>(log.position(), log.facts(), decisions.get());
        const std::lock_guard lock(asking_mutex_);
        last_read_ = {std::move(decisions), std::move(answer.revocations), answer.date,
                      answer.is_current};
        read_at_ = local_now();
        return last_read_;
      },
      has_changed_);
}

void RemoteLog::read(DeskRequest::Kind how, const std::function<void(const DecisionLog&)>& use) {
  if (how == DeskRequest::Kind::kRead && settings_.servers.size() > 1) in_force();
  const Turn turn = take_turn();
  use(read(turn, how));
}

const DecisionLog& RemoteLog::read(const Turn& turn, DeskRequest::Kind how) {
  visit(turn, [&](const Signer& /*key*/) { return client_.read(how); });
  return client_.log();
}

DeskAnswer RemoteLog::decide(const OrderChannel::Drafter& draft,
                             const std::function<bool()>& is_awaited) {
  DeskAnswer answer;
  change([&](const Turn& turn) {
    answer = visit(turn, [&](const Signer& key) {
      return client_.decide(key, [&] { return drafted(draft, client_, key); }, is_awaited);
    });
  });
  return answer;
}

std::string RemoteLog::check_latency(const DeskRequest& order) {
  std::string failure;
  visit(take_turn(), [&](const Signer& /*key*/) {
    failure = disobedience_seen_at(*visit_, client_, order);
    return DeskAnswer{};
  });
  return failure;
}

DeskAnswer RemoteLog::revoke(const ControlRecord& revocation) {
  DeskAnswer answer;
  change([&](const Turn& turn) {
    answer = visit(turn, [&](const Signer& /*key*/) {
      return ask({.kind = DeskRequest::Kind::kRevoke, .records = {revocation}});
    });
  });
  return answer;
}

void RemoteLog::change(const std::function<void(const Turn&)>& work) {
  const Turn turn = take_turn();
  work(turn);
  has_changed_ = true;
}

}  // namespace lockstep
