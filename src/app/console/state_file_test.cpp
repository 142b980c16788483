#include "app/console/state_file.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/fsuid.h>

#include "lab/deploy/work_folder.h"

namespace lockstep {
namespace {

using testing::HasSubstr;

TEST(StateFile, CountsAContentAsStoredOnlyOnceItsWriteHasSucceeded) {
  const lab::WorkFolder folder;
  HelperThreads helpers;
  StateFile file(helpers, folder.path() / "state/controls", FileKind::kControls, "");
  file.save({}, Bytes{1});
  file.wait();
  EXPECT_THROW(file.save({}, std::nullopt), std::runtime_error);
  EXPECT_LT(file.last_stored(), file.last_taken());
  EXPECT_THAT(file.trouble(), HasSubstr("cannot write"));
  create_directory(folder.path() / "state");
  for (int turn = 0; turn < 2; ++turn) {
    file.wait();
    file.save({}, std::nullopt);
  }
  EXPECT_EQ(file.last_stored(), file.last_taken());
  EXPECT_EQ(file.read(), Bytes{1});
}

TEST(StateFile, OneThatCannotBeReadIsNotEmptyAndADamagedOneIsKept) {
  const lab::WorkFolder folder;
  HelperThreads helpers;
  const std::filesystem::path path = folder.path() / "decisions";
  const StateFile file(helpers, path, FileKind::kLog, "");
  EXPECT_EQ(file.recover().content, Bytes{});
  // Not even root can read a link to itself.
  create_symlink(path, path);
  EXPECT_EQ(file.recover().content, std::nullopt);
  EXPECT_TRUE(is_symlink(path));
  for (const char* text : {"first", "second"}) {
    write_whole(path, text, IfExists::kReplace);
    EXPECT_EQ(file.recover().content, Bytes{});
  }
  EXPECT_EQ(text_or_nothing(path.string() + ".damaged"), "first");
  EXPECT_EQ(text_or_nothing(path.string() + ".damaged-2"), "second");
}

TEST(StateFile, AWriteFailsIfItsFolderCannotBeSynced) {
  const lab::WorkFolder folder;
  const std::filesystem::path file = folder.path() / "votes";
  // Anyone may write in it, and only root may open it.
  permissions(folder.path(), std::filesystem::perms{0333});
  const int user = setfsuid(65534);
  if (!FileDescriptor(open(folder.path().c_str(), O_RDONLY | O_CLOEXEC))) {
    EXPECT_THROW(write_whole(file, "text", IfExists::kReplace), std::runtime_error);
  }
  setfsuid(user);
  permissions(folder.path(), std::filesystem::perms::owner_all);
}

}  // namespace
}  // namespace lockstep
