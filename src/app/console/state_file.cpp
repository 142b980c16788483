#include "app/console/state_file.h"

#include <fmt/format.h>

#include <utility>

namespace lockstep {
namespace {

constexpr Duration kSaveRetry = 1s;

}  // namespace

Bytes StateFile::read() const {
  return std::filesystem::exists(path_) ? read_wrapped(path_, kind_) : Bytes{};
}

StateFile::Found StateFile::recover() const {
  std::error_code failure;
  Found found{.exists = std::filesystem::exists(path_, failure)};
  try {
    found.content = read();
  } catch (const std::system_error& error) {
    found.problem = error.what();
  } catch (const std::runtime_error& error) {
    found.problem = error.what();
    std::string aside = path_.string() + ".damaged";
    for (int number = 2; std::filesystem::exists(aside, failure); ++number)
      aside = fmt::format("{}.damaged-{}", path_.string(), number);
    std::filesystem::rename(path_, aside, failure);
    if (failure) return found;
    found.problem += ", and is kept as " + aside;
    found.content.emplace();
  }
  return found;
}

void StateFile::save(LocalTime now, std::optional<Bytes> content) {
  if (!content) return save_made(now, {});
  save_made(now, [bytes = *std::move(content)] { return bytes; });
}

void StateFile::save_made(LocalTime now, std::function<Bytes()> content) {
  if (content) {
    unsaved_ = std::move(content);
    ++last_taken_;
  }
  if (now < save_at_) return;
  if (saving_.valid()) {
    if (!is_done(saving_)) return;
    try {
      saving_.get();
      last_stored_ = last_begun_;
      trouble_.clear();
    } catch (const std::runtime_error& error) {
      if (!unsaved_) unsaved_ = std::move(saving_content_);
      save_at_ = now + kSaveRetry;
      if (std::exchange(trouble_, error.what()).empty()) throw;
      return;
    }
  }
  if (!unsaved_) return;
  saving_content_ = std::exchange(unsaved_, nullptr);
  last_begun_ = last_taken_;
  saving_ = helpers_.run([this] {
    if (room_ == Room::kHeld) {
      write_wrapped_with_spare(path_, kind_, remark_, saving_content_());
    } else {
      write_wrapped(path_, kind_, remark_, saving_content_(), IfExists::kReplace);
    }
  });
}

void StateFile::wait() {
  if (saving_.valid()) saving_.wait();
  save_at_ = kLongAgo;
}

}  // namespace lockstep
