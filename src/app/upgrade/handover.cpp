#include "app/upgrade/handover.h"

#include <fmt/core.h>
#include <systemd/sd-daemon.h>

#include <csignal>

#include "app/upgrade/installed.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kLongestStart = 10s;
constexpr Duration kLongestJoining = 5s;
/// After it has the feed. By then it has played its first frames at any usual latency.
constexpr Duration kProbation = 2s;

/// Returns false if the time ran out first.
bool listen_until(Successor& next, Duration limit, const std::function<bool()>& is_done) {
  for (const LocalTime end = local_now() + limit; !is_done(); next.listen()) {
    if (local_now() >= end) return false;
  }
  return true;
}

void await_ready(Successor& next) {
  if (!listen_until(next, kLongestStart, [&] { return next.version().has_value(); }))
    throw std::runtime_error("it did not get ready in time");
}

}  // namespace

Handover::Handover(std::string node_file, EventSink& log)
    : node_file_(std::move(node_file)), log_(log) {
  sched_getaffinity(0, sizeof processors_, &processors_);
}

void Handover::begin(const std::filesystem::path& program, Duration history, const Answer& answer) {
  if (thread_.joinable()) thread_.join();
  is_called_off_ = false;
  is_under_way_ = true;
  try {
    thread_ = std::jthread([=, this](const std::stop_token& stop) {
      run(stop, program, history, answer);
      end_handover();
      ready_at_ = kNever;
      is_under_way_ = false;
    });
  } catch (const std::system_error&) {
    is_under_way_ = false;
    throw;
  }
}

void Handover::call_off(std::string why) {
  if (is_called_off_) return;
  why_called_off_ = std::move(why);
  is_called_off_ = true;
}

bool Handover::commit() { return is_committed_ = take_offer(); }

void Handover::withdraw() {
  if (!is_committed_) thread_ = {};
}

void Handover::note_played_out(Bytes last_entries) {
  last_entries_ = std::move(last_entries);
  has_played_out_ = true;
}

void Handover::go(Bytes state) {
  state_ = std::move(state);
  has_gone_ = true;
}

bool Handover::finish(const std::function<std::optional<int>()>& next_signal) {
  has_gone_ = true;
  has_ended_ = true;
  has_ended_.notify_all();
  while (is_under_way_) {
    if (const std::optional<int> number = next_signal())
      (number == SIGHUP ? must_reload_ : is_stopping_) = true;
    std::this_thread::sleep_for(10ms);
  }
  return !has_failed_;
}

void Handover::run(const std::stop_token& stop, const std::filesystem::path& program,
                   Duration history, const Answer& answer) {
  // The new program inherits this thread's processors.
  sched_setaffinity(0, sizeof processors_, &processors_);
  const std::vector<LastingSocket>* sockets = nullptr;
  std::optional<Successor> next;
  bool was_offered = false;
  try {
    sockets = &begin_handover();
    await_ready(next.emplace(program, node_file_, *sockets));
    set_history_wanted(history > 0s);
    listen_until(*next, history, [] { return false; });
    was_offered = true;
    ready_at_ = local_now();
    listen_until(*next, kForever,
                 [&] { return has_gone_ || is_called_off_ || stop.stop_requested(); });
    if (!has_gone_)
      throw std::runtime_error(is_called_off_ ? why_called_off_
                                              : "the node stops, or starts again");
    install(*next, /*needs_proof=*/true);
    const std::string version = next->version().value_or("");
    log_.report({.name = "upgraded",
                 .message = fmt::format("version {} has taken over", version),
                 .fields = {{"version", version}, {"pid", std::int64_t{next->id()}}}});
    answer(true, fmt::format("Version {} has taken over, as process {}.", version, next->id()));
  } catch (const std::runtime_error& error) {
    const bool is_committed = was_offered && !take_offer();
    const bool has_stopped = is_stopping_ || (next && next->has_stopped());
    const bool has_worked = next && next->is_working();
    next.reset();
    const std::string outcome = !is_committed ? "nothing was changed"
                                : has_stopped ? "the node has been stopped"
                                              : go_back(*sockets, has_worked);
    const std::string message =
        fmt::format("{} did not take over: {}; {}", program.string(), error.what(), outcome);
    log_.report({Severity::kError, "upgrade_failed", message});
    answer(false, message);
  }
}

void Handover::install(Successor& next, bool needs_proof) {
  listen_until(next, kForever, [&] { return has_gone_.load(); });
  next.send({.step = UpgradeStep::kGo, .state = state_});
  bool has_told_end = false;
  const auto tend = [&] {
    if (is_stopping_) next.signal(SIGTERM);
    if (must_reload_.exchange(false)) next.signal(SIGHUP);
    if (has_ended_ && !std::exchange(has_told_end, true))
      next.send({.step = UpgradeStep::kEnded, .state = last_entries_});
    return has_told_end;
  };
  if (needs_proof) {
    if (!listen_until(next, kLongestJoining, [&] { return tend(), next.is_working(); }))
      throw std::runtime_error("it did not get the feed in time");
    listen_until(next, kForever, tend);
    listen_until(next, kProbation, [&] { return !tend(); });
    const LocalTime proved_at = local_now();
    listen_until(next, kForever, [&] { return tend() && !next.may_have_hung_by(proved_at); });
  }
  listen_until(next, kForever, tend);
  next.let_go();
  sd_notifyf(0, "MAINPID=%d", next.id());
  // systemd takes this only from the main process, so it has to read it before that has gone.
  sd_notify_barrier(0, std::chrono::microseconds(5s).count());
}

std::string Handover::go_back(const std::vector<LastingSocket>& sockets, bool has_worked) {
  while (true) {
    const bool is_last_try = has_ended_;
    // The failed program may have played on from that state, so this is a restart like any other.
    if (has_worked && has_played_out_) state_.clear();
    try {
      Successor again(kOwnProgram, node_file_, sockets);
      await_ready(again);
      install(again, /*needs_proof=*/false);
      return fmt::format("the old version plays on, as process {}", again.id());
    } catch (const std::runtime_error& error) {
      has_failed_ = is_last_try;
      if (has_failed_) return fmt::format("nor did the old version start again: {}", error.what());
    }
    // The host may have no room for two nodes, and this one is about to let go of all that it
    // holds.
    has_ended_.wait(false);
  }
}

}  // namespace lockstep
