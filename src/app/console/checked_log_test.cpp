#include "app/keys/checked_log.h"

#include <gtest/gtest.h>

#include "app/keys/files.h"
#include "app/keys/stored_decisions.h"
#include "core/control/test_member.h"
#include "lab/deploy/work_folder.h"

namespace lockstep::test {
namespace {

TEST(CheckedLog, SparesAStartTheEntriesThatWereStoredBeforeTheHandover) {
  MemberSet set;
  Member& source = set.add("source", Role::kSource);
  set.add("relay", Role::kRelay);
  set.network.run_for(3s);
  const auto stored_by_former_release = [&] {
    set.run(source, editing([](Rights&) {}));
    StoredLog stored = StoredLog::read(source.disk[1]);
    stored.implied.clear();
    return stored;
  };
  const StoredLog before = stored_by_former_release();
  const lab::WorkFolder folder;
  write_wrapped(folder.path() / kLogFile, FileKind::kLog, "", pack(before), IfExists::kReplace);
  const CheckedLog checked = CheckedLog::of(folder.path());
  const auto spared = [&](const StoredLog& log) {
    Bytes stored = pack(log);
    checked.add_to(stored);
    return StoredLog::read(stored).implied.size();
  };

  StoredLog later = stored_by_former_release();
  EXPECT_GT(later.entries.size(), before.entries.size());
  EXPECT_EQ(spared(later), before.entries.size());
  later.entries.erase(later.entries.begin());
  EXPECT_EQ(spared(later), 0) << "it is another log";
}

}  // namespace
}  // namespace lockstep::test
