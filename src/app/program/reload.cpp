// The part of Runtime that takes up a changed configuration.

#include <fmt/format.h>

#include "app/config/secrets.h"
#include "app/config/setting_table.h"
#include "app/program/runtime.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

// Together they are less than a command waits for its answer.
constexpr Duration kLongestWaitInLine = 2s;
constexpr Duration kLongestReading = 7s;
/// Each that hangs keeps a thread.
constexpr size_t kMostReadings = 32;
/// The node leaves the rest to its operator.
constexpr size_t kMostOwnReadings = kMostReadings / 2;

}  // namespace

void Runtime::follow_plan(LocalTime now) {
  give_up_slow_reload(now);
  take_new_part();
  plan_.tick(now);
  address_book_.set_join(plan_.join(now));
  if (plan_.has_lost_set() || plan_.must_start_again()) stop_at_ = std::min(stop_at_, now);
}

void Runtime::take_new_part() {
  if (reloading_) return;
  plan_.learn_feeds(config_);
  if (plan_.wants_reload(local_now()) && readings_ < kMostOwnReadings)
    reload([](bool /*done*/, std::string_view /*text*/) {});
}

bool Runtime::are_outputs_current(LocalTime now) {
  if (config_.role() == Role::kSource && !plan_.is_catching_up()) return true;
  // Frames wait for it, so it does not wait for the next chores.
  take_new_part();
  return plan_.has_caught_up(now);
}

void Runtime::reload(const Reply& reply) {
  if (reloading_) {
    // That reading may have begun before the file changed.
    if (next_reload_)
      next_reload_(false,
                   std::string(kNothingChanged) + "a later request has taken this one's place");
    next_reload_ = reply;
    return;
  }
  if (readings_ == kMostReadings) {
    refuse_reload("too many earlier readings still wait for their disk", plan_.new_part(), reply);
    return;
  }
  ++readings_;
  reloading_ = {++reloads_, local_now(), plan_.new_part(), reply};
  const auto read = [this, file = config_.file, applied = plan_.applied(),
                     part = reloading_->part]() -> std::function<void(const Reloading&)> {
    try {
      const PlanFollower::Reading fresh = PlanFollower::read(file, applied, part);
      const std::array warnings{keep_secrets_private(file),
                                fresh.applied.keep_local_file_private(file)};
      return [this, fresh, warnings](const Reloading& asked) {
        for (const std::optional<Event>& warning : warnings) {
          if (warning) report(*warning);
        }
        apply(fresh, asked.part, asked.reply);
      };
    } catch (const BadPart& error) {
      return [this, error](const Reloading& asked) {
        if (error.renewal) plan_.note_renewal(*error.renewal);
        refuse_part(error.what(), asked.part.value(), asked.reply);
      };
    } catch (const std::exception& error) {
      return [this, why = std::string(error.what())](const Reloading& asked) {
        refuse_reload(why, asked.part, asked.reply);
      };
    }
  };
  mailbox_.run_aside([this, read, number = reloads_]() -> Mailbox::Task {
    return [this, number, take_up = read()] {
      --readings_;
      if (reloading_ && reloading_->number == number) take_up(Reloading(*reloading_));
    };
  });
}

void Runtime::give_up_slow_reload(LocalTime now) {
  const Duration limit = next_reload_ ? kLongestWaitInLine : kLongestReading;
  if (!reloading_ || now < reloading_->began + limit) return;
  const Reloading asked = *reloading_;
  refuse_reload(fmt::format("{}, or a file that it names, is on a disk that does not answer",
                            config_.file.string()),
                asked.part, asked.reply);
}

void Runtime::apply(const PlanFollower::Reading& reading, const std::optional<SealedPart>& part,
                    const Reply& reply) {
  // No part of the node is shown a value that waits for a restart.
  const ConfigInForce in_force(config_, reading.config);
  const Config& fresh = in_force.config;
  const std::string& local_failure = reading.applied.local_failure;
  if (!local_failure.empty() && !part && !plan_.is_behind()) {
    refuse_reload(local_failure, part, reply);
    return;
  }
  try {
    ends_.prepare(fresh);
    host_.replace_credentials(local_now(), fresh.credentials);
  } catch (const std::invalid_argument& error) {
    const std::string why = fmt::format("{}: {}", fresh.key_file.string(), error.what());
    if (part && fresh.credentials.certificate == reading.applied.part.certificate)
      return refuse_part(why, *part, reply);
    refuse_reload(why, part, reply);
    return;
  } catch (const std::system_error& error) {
    refuse_reload(error.what(), part, reply);
    return;
  }
  ends_.add(fresh);
  instruct_host(fresh);
  ends_.remove_all_but(fresh);
  if (!part) report({.name = "reloaded", .message = "read " + config_.file.string() + " again"});
  std::string remark;
  const std::string plans_remark = plan_.note_reload(reading, part, config_);
  address_book_.set_join(plan_.join(local_now()));
  if (!in_force.waiting.empty()) {
    remark = fmt::format("only a restart changes {}", fmt::join(in_force.waiting, ", "));
    report({.severity = Severity::kWarning, .name = "restart_needed", .message = remark});
    remark = "Reloaded, but " + remark + ".\n";
  }
  if (!plans_remark.empty()) {
    remark += fmt::format("{} {}.\n", remark.empty() ? "Reloaded, and" : "Also,", plans_remark);
  }
  if (!fresh.local.cautions.empty()) {
    remark += fmt::format("{} local.toml {}.\n", remark.empty() ? "Reloaded, but" : "Also,",
                          fmt::join(fresh.local.cautions, "; "));
  }
  config_.feeds = fresh.feeds;
  config_.channel = fresh.channel;
  config_.takers = fresh.takers;
  config_.keep_records = fresh.keep_records;
  config_.allowed_remote = fresh.allowed_remote;
  config_.status.checks_content = fresh.status.checks_content;
  console_.take_signed_files(local_now(), fresh, [=](const std::string& refused) {
    const std::string refusals = refused + local_failure;
    reply(refusals.empty(), refusals.empty() ? remark : remark + "reloaded, but " + refusals);
  });
  finish_reload();
}

void Runtime::refuse_reload(const std::string& why, const std::optional<SealedPart>& part,
                            const Reply& reply) {
  const std::string message = std::string(kNothingChanged) + why;
  if (plan_.note_hindrance(local_now(), part, why)) {
    report(
        part ? Event{Severity::kError, "plan_refused", "the plan is not in force here yet: " + why}
             : Event{Severity::kError, "reload_failed", message});
  }
  reply(false, message);
  finish_reload();
}

void Runtime::refuse_part(const std::string& why, const SealedPart& part, const Reply& reply) {
  plan_.note_refusal(part, why);
  reply(false, std::string(kNothingChanged) + why);
  finish_reload();
}

void Runtime::finish_reload() {
  reloading_.reset();
  if (const Reply next = std::exchange(next_reload_, nullptr)) reload(next);
}

}  // namespace lockstep
