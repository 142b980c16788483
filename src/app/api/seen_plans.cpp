#include "app/api/seen_plans.h"

#include <fmt/format.h>

#include <mutex>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "app/api/own_command.h"
#include "app/keys/files.h"
#include "core/crypto/primitives.h"

namespace lockstep {
namespace {

constexpr std::string_view kKey = "made_from";
constexpr size_t kLongestMark = 200;

std::string fingerprint_of(std::string_view plan) {
  return fmt::format("{:02x}", fmt::join(digest_of(bytes_of(plan)), ""));
}

std::string mark_of(std::string_view plan) { return fingerprint_of(plan).substr(0, 16); }

/// The latest changes of the plan, back to the last that someone else made.
struct Run {
  /// The fingerprint of the plan that they led to. Empty until the API has seen one.
  std::string plan;
  /// Who made them. Empty if the plan has never changed.
  std::set<std::string> tokens;
  /// The `made_from` of each copy that lacks only changes of that run.
  std::set<std::string> marks{""};

  [[nodiscard]] bool is_by(const std::string& token) const {
    return tokens.empty() || tokens.contains(token);
  }
  [[nodiscard]] bool covers(const std::string& sender, std::string_view stored,
                            const std::string& mark) const {
    return (plan.empty() || plan == fingerprint_of(stored)) && is_by(sender) &&
           marks.contains(mark);
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Run, plan, tokens, marks)

/// 0.4.0 noted the plan that each token had last fetched or sent. No token can bear these names.
Run run_in_former_layout(const nlohmann::json& seen) {
  Run run{.plan = seen.value("last applied", seen.value("at the start", ""))};
  if (!seen.contains("has changed") && !seen.contains("last applied")) return run;
  // These have had no other plan since they applied or first fetched that one.
  for (const auto& [name, noted] : seen.items()) {
    if (noted == run.plan && seen.value("copies of " + name, nlohmann::json()).size() == 1 &&
        name != "at the start")
      run.tokens.insert(name);
  }
  if (run.tokens.empty()) run.marks.clear();
  return run;
}

constexpr const char* kRun = "last run";

Run load(const std::filesystem::path& file) {
  if (!exists(file)) return {};
  try {
    const nlohmann::json seen = nlohmann::json::parse(contents_of(file));
    return seen.contains(kRun) ? seen.at(kRun).get<Run>() : run_in_former_layout(seen);
  } catch (const nlohmann::json::exception&) {
    throw std::runtime_error(file.string() + " is damaged; move it away");
  }
}

void change(const std::filesystem::path& file, const std::function<bool(Run&)>& edit) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  Run run = load(file);
  if (edit(run)) write_whole(file, nlohmann::json{{kRun, run}}.dump() + '\n', IfExists::kReplace);
}

}  // namespace

PlanCopy PlanCopy::read(std::string_view whole) {
  // However a TOML library may have written it back.
  static const std::regex kLine(fmt::format(R"(\s*["']?{}["']?\s*=\s*["'](\w+)["'].*\s*)", kKey));
  for (size_t at = 0; (at = whole.find(kKey, at)) != std::string_view::npos; ++at) {
    const size_t begin = whole.rfind('\n', at) + 1;
    const size_t end = std::min(whole.find('\n', at), whole.size() - 1) + 1;
    std::match_results<std::string_view::const_iterator> found;
    if (end - begin <= kLongestMark &&
        std::regex_match(whole.begin() + begin, whole.begin() + end, found, kLine))
      return {std::string(whole.substr(0, begin)).append(whole.substr(end)), found.str(1)};
    at = end - 1;
  }
  return {std::string(whole)};
}

void SeenPlans::note_at_start(std::string_view stored) const {
  change(file_, [&](Run& run) {
    if (!run.plan.empty()) return false;
    run.plan = fingerprint_of(stored);
    return true;
  });
}

std::string SeenPlans::copy_for(const std::string& token, std::string_view stored) const {
  note_at_start(stored);
  // A plan that was copied in may have been fetched from here.
  std::string text = PlanCopy::read(stored).text;
  if (load(file_).covers(token, stored, "")) return text;
  // A byte order mark may stand only at the very start.
  return text.insert(
      text.starts_with("\xef\xbb\xbf") ? 3 : 0,
      fmt::format("{} = \"{}\"  # Keep this line when you send it back.\n", kKey, mark_of(stored)));
}

bool SeenPlans::may_replace(const std::string& token, std::string_view stored,
                            const PlanCopy& sent) const {
  return sent.made_from == mark_of(stored) || sent.text == stored ||
         load(file_).covers(token, stored, sent.made_from);
}

void SeenPlans::note_applied(const std::string& token, std::string_view replaced,
                             const PlanCopy& sent) const {
  change(file_, [&](Run& run) {
    if (run.plan != fingerprint_of(replaced) || !run.is_by(token)) run.marks.clear();
    run.plan = fingerprint_of(sent.text);
    run.tokens = {token};
    run.marks.insert({sent.made_from, mark_of(replaced)});
    return true;
  });
}

}  // namespace lockstep
