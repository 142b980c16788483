#include "app/keys/key_dates.h"

#include <algorithm>

#include "app/keys/files.h"
#include "core/base/codec.h"

namespace lockstep {

KeyDates::KeyDates(std::filesystem::path admitting_key)
    : file_(std::move(admitting_key.replace_extension(".key-dates"))) {
  load();
}

void KeyDates::load() {
  if (!exists(file_)) return;
  const Bytes content = read_wrapped(file_, FileKind::kKeyDates);
  for (Reader reader(content); !reader.rest().empty();) {
    const auto entry = reader.take<Entry>();
    if (!reader.ok()) throw std::runtime_error(file_.string() + " is damaged");
    entries_[entry.name] = entry;
  }
}

KeyDates::Entry KeyDates::of(const std::string& name) const {
  const auto found = entries_.find(name);
  return found != entries_.end() ? found->second : Entry{name};
}

void KeyDates::note(const std::string& name, UtcTime issued, UtcTime revoked) {
  const FileDescriptor lock = lock_folder(absolute(file_).parent_path());
  load();
  entries_[name] = {name, std::max(issued, latest_key(name)),
                    std::max(revoked, revoked_until(name))};
  Bytes content;
  for (const auto& [key, entry] : entries_) Writer(content).put(entry);
  write_wrapped(file_, FileKind::kKeyDates, "Keep it with the admitting key. It holds no secret.",
                content, IfExists::kReplace);
}

}  // namespace lockstep
