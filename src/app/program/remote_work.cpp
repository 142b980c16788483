#include "app/program/remote_work.h"

#include <fmt/format.h>

#include "app/api/own_command.h"
#include "app/program/recent_log.h"
#include "app/upgrade/installed.h"

namespace lockstep {
namespace {

using enum RemoteAnswer::Kind;
using Result = std::optional<RemoteAnswer>;

/// Of one action. Each that hangs keeps a thread.
constexpr std::ptrdiff_t kMostReadings = 8;

Result examine(const std::filesystem::path& file) {
  const CommandResult result = run_own_command({"doctor", file}, [] { return true; });
  return RemoteAnswer{result.code == 0 ? kDone : kFailed, result.output + result.complaint};
}

Result compare_with_installed(std::uint64_t own_file) {
  const std::filesystem::path program = installed_program();
  const std::uint64_t installed = identity_of(program);
  if (installed == 0) return RemoteAnswer{kRefused, "no program is at " + program.string()};
  if (installed != own_file) return std::nullopt;
  return RemoteAnswer{kDone, "it runs the installed program already, version " LOCKSTEP_VERSION};
}

}  // namespace

RemoteWork::RemoteWork(RemoteDesk& desk, const Config& config, HelperThreads& helpers,
                       EventSink& log, Hooks hooks)
    : desk_(desk),
      config_(config),
      helpers_(helpers),
      log_(log),
      hooks_(std::move(hooks)),
      own_file_(identity_of(kOwnProgram)) {}

void RemoteWork::serve(bool is_on_trial) {
  desk_.set_program({LOCKSTEP_VERSION, own_file_, is_on_trial});
  for (RemoteDesk::Task& task : desk_.take_tasks()) {
    const RemoteAction action = task.request.action;
    const auto alike =
        std::ranges::count(jobs_, action, [](const Job& job) { return job.task.request.action; });
    if (!config_.allowed_remote[static_cast<size_t>(action)]) {
      conclude(task, {kNotAllowed, fmt::format("its site has not put \"{}\" into allow_remote, in "
                                               "local.toml",
                                               to_string(action))});
    } else if (alike >= (action == RemoteAction::kLogs ? kMostReadings : 1)) {
      conclude(task, {kRefused, "it is still at work on another such request"});
    } else {
      jobs_.push_back({std::move(task)});
    }
  }
  for (auto job = jobs_.begin(); job != jobs_.end();)
    job = advance(*job) ? jobs_.erase(job) : std::next(job);
}

bool RemoteWork::advance(Job& job) {
  Result result;
  try {
    if (job.step.valid() && !is_done(job.step)) return false;
    if (job.step.valid()) result = job.step.get();
    if (!result) begin_step(job);
  } catch (const std::exception& error) {
    result = {kRefused, error.what()};
  }
  if (!result) return !job.step.valid();
  conclude(job.task, *std::move(result));
  return true;
}

void RemoteWork::begin_step(Job& job) {
  const size_t step = job.steps_begun++;
  switch (job.task.request.action) {
    case RemoteAction::kDoctor:
      job.step = helpers_.run([file = config_.file] { return examine(file); });
      return;
    case RemoteAction::kLogs:
      job.step = helpers_.run([folder = config_.state_dir, lines = job.task.request.lines] {
        return Result({kDone, read_recent_log(folder, lines, RemoteAnswer::kLongestText)});
      });
      return;
    case RemoteAction::kRestart:
      // A node that stopped and could not start would be out of reach for good.
      return step == 0 ? hooks_.check_files(reply_for(job, kRefused)) : hooks_.restart();
    case RemoteAction::kUpgrade:
      if (step == 0) {
        job.step = helpers_.run([own = own_file_] { return compare_with_installed(own); });
      } else if (step == 1 && config_.role() == Role::kSource) {
        // It must know of a new `encoder_delay`, to refuse.
        hooks_.check_files(reply_for(job, kRefused));
      } else if (step == (config_.role() == Role::kSource ? 2 : 1)) {
        hooks_.upgrade(installed_program(), reply_for(job, kFailed));
      }
      return;
  }
}

Reply RemoteWork::reply_for(Job& job, RemoteAnswer::Kind if_failed) {
  const auto promise = std::make_shared<std::promise<Result>>();
  job.step = promise->get_future();
  return [promise, if_failed](bool succeeded, std::string_view text) {
    promise->set_value(succeeded ? Result() : RemoteAnswer{if_failed, std::string(text)});
  };
}

void RemoteWork::conclude(const RemoteDesk::Task& task, RemoteAnswer answer) {
  if (answer.kind < kDone) {
    log_.report({Severity::kWarning, "remote_refused",
                 fmt::format("`{}` by {} is refused: {}", to_string(task.request.action),
                             task.caller, answer.text)});
  }
  desk_.answer(task.call, std::move(answer));
}

}  // namespace lockstep
