#include "app/program/node_commands.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "app/config/local_file.h"
#include "app/config/secrets.h"
#include "app/config/values.h"
#include "app/doctor/commands.h"
#include "app/fleet/commands.h"
#include "app/keys/key_file.h"
#include "app/program/log.h"
#include "app/program/recent_log.h"
#include "app/program/runtime.h"
#include "os/http/listener.h"
#include "os/io/slate_file.h"
#include "os/io/srt_socket.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"

namespace lockstep {
namespace {

constexpr Duration kLongestWaitForState = 3s;

/// A node runs without its state folder, and so also while that does not answer.
AppliedPlan load_applied_plan(const Config& own) {
  auto loading = HelperThreads().run([own] { return AppliedPlan::load(own); });
  if (loading.wait_for(kLongestWaitForState) == std::future_status::ready) return loading.get();
  return {.load_failure = fmt::format("the disk of {} does not answer", own.state_dir.string()),
          .is_unread = true};
}

/// The file may name other ports by now, and this must be found while the old program still plays.
void try_ports(const Config& config) {
  Port::try_listen(config.listen);
  if (config.tcp_listen) try_listen_tcp(*config.tcp_listen);
  if (config.viewers) try_listen_tcp(config.viewers->listen);
  if (config.status.listen) try_listen_tcp(*config.status.listen);
}

/// Returns whether to start again: on request, with a plan that it had missed, or with the settings
/// from before the last.
bool run_once(const std::string& file, AppliedPlan& applied, const Signals& signals,
              Handover& handover, Takeover& takeover, Log& log) {
  Config own = read_config(file);
  applied.review(own);
  for (const std::string& complaint : applied.leave_out_lost_feeds(own)) {
    log.report({Severity::kError, "feed_left_out", complaint});
  }
  std::optional<Config> config;
  std::string why = "this host lost the set with it";
  std::atomic<bool> was_told_to_stop = false;
  ExitTimer exit_timer([&](const char* awaited) {
    log.report({Severity::kWarning, "stop_cut_short",
                fmt::format("ending without waiting longer for {}", awaited)});
    if (handover.is_committed()) was_told_to_stop = handover.finish([&] { return signals.next(); });
    // The service starts a node again only if it has failed.
    log.end_process(was_told_to_stop ? 0 : 1);
  });
  try {
    config = applied.take_local_file(own);
    if (const auto warning = applied.keep_local_file_private(own.file)) log.report(*warning);
    config->look_up_listen_names();
    if (!config->realtime) forgo_realtime();
    CheckedLog checked_log;
    if (takeover.is_under_way()) {
      applied.refuse_contested_ports(own);
      try_ports(*config);
      checked_log = CheckedLog::of(config->state_dir);
    }
    Runtime runtime(
        *config, applied, signals, exit_timer,
        {handover, takeover, takeover.await_turn(LOCKSTEP_VERSION), std::move(checked_log)}, log);
    runtime.run();
    if (handover.is_committed()) return false;
    if (runtime.must_start_again()) return true;
    was_told_to_stop = !runtime.has_lost_set();
    if (was_told_to_stop) return false;
  } catch (const BadLocalFile&) {
    throw;
  } catch (const std::exception& error) {
    if (handover.is_committed()) {
      log.report({Severity::kWarning, "stop_cut_short", error.what()});
      return false;
    }
    // With settings that have worked before, the fault is the host's.
    if ((config && !applied.fallback) || takeover.is_under_way()) throw;
    why = error.what();
  }
  applied.go_back(why + ", so it went back");
  log.report(
      {Severity::kError, "plan_refused", "the plan is not in force here: " + applied.failure});
  return true;
}

void run_node(const std::string& file) {
  const Signals signals;
  Takeover takeover;
  Log log(STDERR_FILENO);
  Handover handover(file, log);
  try {
    const Config first = read_config(file);
    log.copy_to(std::bind_front(add_to_recent_log, first.state_dir));
    AppliedPlan applied = load_applied_plan(first);
    if (const auto warning = keep_secrets_private(file)) log.report(*warning);
    for (bool again = true; again;) {
      again = run_once(file, applied, signals, handover, takeover, log);
      handover.withdraw();
    }
    if (!handover.is_committed()) return;
    io::stop_srt_library();
    if (!handover.finish([&] { return signals.next(); }))
      throw std::runtime_error("no program has taken the node over");
  } catch (const std::exception& error) {
    takeover.note_failure(error.what());
    log.report({.severity = Severity::kError, .name = "failed", .message = error.what()});
    throw CLI::RuntimeError(1);
  }
}

void check_node(const std::string& file) {
  Config config = read_config(file);
  if (config.public_name) look_up("public_address", *config.public_name);
  const Certificate& own = config.credentials.certificate;
  AppliedPlan applied = AppliedPlan::load(config);
  for (const FeedConfig& feed : config.feeds) {
    // It throws unless the part makes up for that.
    if (!config.credentials.for_feed(feed.settings.name))
      std::ignore = applied.allowed_config_over(config);
  }
  const UtcTime expires = std::max(own.expires, applied.key_over(config).certificate.expires);
  if (expires < utc_now()) {
    throw std::runtime_error(fmt::format(
        "{} expired at {}, by this host's date; renew it with `lockstep plan` or `lockstep keys "
        "admit --replace`",
        config.key_file.string(), date_text(expires)));
  }
  try {
    if (applied.part.settings) std::ignore = applied.config_over(config);
  } catch (const std::runtime_error& error) {
    // The node starts all the same.
    fmt::print("The applied plan cannot be wholly in force: {}\n", error.what());
  }
  if (!read_local_text(config.file).empty()) {
    config = applied.take_local_file(config);
    applied.require_good_local_file();
  }
  config.look_up_listen_names();
  for (const FeedConfig& feed : config.feeds) {
    if (!feed.slate.empty()) io::read_slate(feed.slate);
  }
  fmt::print("{} is valid: {}\n", file, describe(own));
  if (!config.local.keys.empty()) fmt::print("local.toml {}\n", config.local.text());
  for (const FeedConfig& feed : config.feeds) {
    for (const auto* urls : {&feed.inputs, &feed.outputs}) {
      for (const StreamUrl& url : *urls) {
        if (!url.caution.empty()) fmt::print("{}: {}\n", url.name, url.caution);
      }
    }
  }
}

/// The running node refuses an upgrade while a new `encoder_delay` waits, but knows only of one
/// that it has read.
void reload_source(const Config& config) {
  if (config.role() != Role::kSource) return;
  try {
    ask_node(config.state_dir, {Verb::kReload});
  } catch (const NodeRefusal& refusal) {
    if (std::string_view(refusal.what()).starts_with(Runtime::kNothingChanged)) throw;
  }
}

void upgrade_node(const std::string& file) {
  const Config config = read_config(file);
  reload_source(config);
  const NodeCommand command{Verb::kUpgrade,
                            {.name = std::filesystem::read_symlink("/proc/self/exe")}};
  fmt::print("{}\n", ask_node(config.state_dir, command));
}

void add_command(CLI::App& app, const std::string& name, const std::string& description,
                 const std::function<void(const std::string&)>& action) {
  CLI::App* command = app.add_subcommand(name, description);
  const CLI::Option* file = command->add_option("NODE.toml", "The node's file")->required();
  command->callback([file, action] { action(file->as<std::string>()); });
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_command(app, "run", "Run a source, relay or edge in the foreground", run_node);
  add_command(app, "check", "Validate a node's file without starting the node", check_node);
  add_fleet_commands(app, {.doctor = run_doctor, .upgrade = upgrade_node});
}

}  // namespace lockstep
