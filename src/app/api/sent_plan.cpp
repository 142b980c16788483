#include "app/api/sent_plan.h"

#include <nlohmann/json.hpp>

#include "app/api/own_command.h"
#include "app/api/seen_plans.h"
#include "app/keys/admissions.h"
#include "app/keys/files.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

struct Sending {
  std::string token;
  std::string text;
  std::string list;
  /// The stored plan, and Admissions::unconfirmed, before it was sent.
  Digest replaces{};
  std::int64_t last_version = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sending, token, text, list, replaces, last_version)

std::optional<Sending> load(const fs::path& file) {
  if (!exists(file)) return std::nullopt;
  try {
    return nlohmann::json::parse(contents_of(file)).get<Sending>();
  } catch (const nlohmann::json::exception&) {
    throw std::runtime_error(file.string() + " is damaged; move it away");
  }
}

std::int64_t last_version_in(const fs::path& list) {
  return Admissions::load(list).value_or(Admissions{}).unconfirmed.time_since_epoch().count();
}

/// The command that was applying the plan may have outlived the API.
FileDescriptor await_command(const Sending& sent) {
  return lock_folder(fs::path(sent.list).parent_path());
}

}  // namespace

void SentPlan::note(const std::string& token, const std::string& text, const fs::path& list) const {
  const nlohmann::json sent =
      Sending{token, text, absolute(list), digest_of(bytes_of(contents_of(stored_plan_))),
              last_version_in(list)};
  write_whole(file(), sent.dump(), IfExists::kReplace);
}

void SentPlan::store() const {
  const std::optional<Sending> sent = load(file());
  if (!sent) return;
  const PlanCopy copy = PlanCopy::read(sent->text);
  // To send the stored plan again changes nothing that another token's copy could lack.
  if (const std::string replaced = contents_of(stored_plan_); replaced != copy.text) {
    SeenPlans(state_dir_).note_applied(sent->token, replaced, copy);
    write_whole(stored_plan_, copy.text, IfExists::kReplace);
  }
  fs::remove(file());
}

void SentPlan::review(const std::function<bool(const std::string&, UtcTime)>& is_in_force) const {
  const std::optional<Sending> sent = load(file());
  if (!sent) return;
  const FileDescriptor lock = await_command(*sent);
  const std::int64_t version = last_version_in(sent->list);
  // A plan that was copied in by hand since then is not replaced.
  if (version != sent->last_version &&
      digest_of(bytes_of(contents_of(stored_plan_))) == sent->replaces &&
      is_in_force(sent->token, UtcTime(Duration(version))))
    store();
}

void SentPlan::give_up() const {
  const std::optional<Sending> sent = load(file());
  if (!sent) return;
  const FileDescriptor lock = await_command(*sent);
  if (std::optional<Admissions> list = Admissions::load(sent->list);
      list && list->unconfirmed != UtcTime(Duration(sent->last_version))) {
    // The folder no longer knows that version, and its next is still a later one.
    list->unconfirmed += 1ns;
    list->save(sent->list);
  }
  fs::remove(file());
}

}  // namespace lockstep
