// Manifests that have no lineage and no distance, as in format 3.
#include "archive/history.h"

#include <gtest/gtest.h>

#include "archive/durable_files.h"
#include "archive/inventory.h"
#include "archive/names.h"

namespace halyard::archive {
namespace {

class OldHistory : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(mkdtemp(folder_.data())); }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  static Manifest manifest_of(const CheckpointId& id, const char* program = "wave") {
    return {id, 1, {program, "", {0}}, {PartSummary()}};
  }

  void resume(const Manifest& latest, const Manifest& other) {
    for (const Manifest& each : {latest, other})
      write_new_file(Folder::reach(folder_), file_name(each.id, kManifestSuffix), {each.encode()});
    history.read(folder_, Inventory::of(folder_).committed, 1, false);
    history.go_on_from(latest);
  }

  void save(const CheckpointId& id) {
    Manifest manifest = manifest_of(id);
    history.label(manifest);
    history.add(manifest);
  }

  History history;

 private:
  std::string folder_ = testing::TempDir() + "/historyXXXXXX";
};

TEST_F(OldHistory, AnotherProgramsBackupIsNeverOvertaken) {
  const CheckpointId backup{1, 0, 4, 500};
  resume(manifest_of({2, 0, 4, 20}), manifest_of(backup, "heat"));
  EXPECT_EQ(history.passed_over(), backup);
  save({3, 0, 6, 600});
  EXPECT_FALSE(history.is_overtaken(backup));
}

TEST_F(OldHistory, ABackupOfFewSavesStaysUntilItsStepIsPassed) {
  const CheckpointId backup{1, 0, 4, 500};
  resume(manifest_of({2, 0, 4, 20}), manifest_of(backup));
  EXPECT_EQ(history.passed_over(), backup);
  save({3, 0, 6, 30});
  EXPECT_FALSE(history.is_overtaken(backup));
  save({3, 0, 8, 510});
  EXPECT_TRUE(history.is_overtaken(backup));
}

TEST_F(OldHistory, StepsThatCountDownOvertakeHigherOnes) {
  const CheckpointId before{1, 0, 2, 900};
  resume(manifest_of({1, 0, 4, 800}), manifest_of(before));
  EXPECT_EQ(history.passed_over(), std::nullopt);
  save({2, 0, 6, 700});
  EXPECT_TRUE(history.is_overtaken(before));
}

}  // namespace
}  // namespace halyard::archive
