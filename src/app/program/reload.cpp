// The part of Runtime that takes up a changed configuration.

#include <fmt/format.h>

#include "app/config/secrets.h"
#include "app/program/runtime.h"
#include "os/net/os_clock.h"

namespace lockstep {

void Runtime::reload(const Reply& reply) {
  if (reloading_) {
    // That reading may have begun before the file changed.
    if (next_reload_) next_reload_(false, "a later request has taken this one's place");
    next_reload_ = reply;
    return;
  }
  const auto read = [this, reply, file = config_.file]() -> Mailbox::Task {
    try {
      return [this, reply, fresh = read_config(file), warning = keep_secrets_private(file)] {
        if (warning) report(*warning);
        apply(fresh, reply);
      };
    } catch (const std::runtime_error& error) {
      return [this, reply, why = std::string(error.what())] { refuse_reload(why, reply); };
    }
  };
  try {
    mailbox_.run_aside(read);
    reloading_ = true;
  } catch (const std::system_error& error) {
    refuse_reload(error.what(), reply);
  }
}

void Runtime::apply(const Config& fresh, const Reply& reply) {
  try {
    host_.replace_credentials(local_now(), fresh.credentials);
  } catch (const std::invalid_argument& error) {
    refuse_reload(fmt::format("{}: {}", fresh.key_file.string(), error.what()), reply);
    return;
  }
  ends_.add(fresh);
  instruct_host(fresh);
  ends_.remove_all_but(fresh);
  address_book_.set_join(fresh.join);
  report({.name = "reloaded", .message = "read " + config_.file.string() + " again"});
  std::string remark;
  if (const auto waiting = keys_needing_restart(config_, fresh); !waiting.empty()) {
    remark = fmt::format("only a restart changes {}", fmt::join(waiting, ", "));
    report({.severity = Severity::kWarning, .name = "restart_needed", .message = remark});
    remark = "Reloaded, but " + remark + ".\n";
  }
  // What only a restart changes stays as the feed was opened with.
  std::vector<FeedConfig> running = fresh.feeds;
  for (FeedConfig& feed : running) {
    if (const FeedConfig* kept = config_.find_feed(feed.settings.name)) feed = *kept;
  }
  config_.feeds = std::move(running);
  reply(true, remark);
  finish_reload();
}

void Runtime::refuse_reload(const std::string& why, const Reply& reply) {
  const std::string message = "nothing was changed: " + why;
  report({.severity = Severity::kError, .name = "reload_failed", .message = message});
  reply(false, message);
  finish_reload();
}

void Runtime::finish_reload() {
  reloading_ = false;
  if (const Reply next = std::exchange(next_reload_, nullptr)) reload(next);
}

}  // namespace lockstep
