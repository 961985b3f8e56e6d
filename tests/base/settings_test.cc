#include "base/settings.h"

#include <gmock/gmock.h>

#include "base/bytes.h"
#include "base/error.h"

namespace halyard {
namespace {

using testing::HasSubstr;

Settings parse(std::string_view variable) { return Settings::parse({&variable, 1}); }

std::string complaint(std::string_view variable) {
  try {
    parse(variable);
  } catch (const Error& error) {
    EXPECT_EQ(error.status(), HALYARD_BAD_SETTING);
    return error.what();
  }
  return "";
}

TEST(Settings, DefaultsComeFromTheTable) {
  const Settings settings = Settings::parse();
  EXPECT_TRUE(settings.use_shm && settings.use_tcp);
  EXPECT_EQ(settings.failure_timeout, 2s);
  EXPECT_FALSE(settings.impairment.any());
}

TEST(Settings, ImpairmentsParse) {
  const Impairment impairment = parse("HALYARD_IMPAIR=drop=0.001,dup=1%,delay=200us,jitter=2ms,seed=7").impairment;
  EXPECT_EQ(impairment.drop, 0.001);
  EXPECT_EQ(impairment.duplicate, 0.01);
  EXPECT_EQ(impairment.delay + impairment.jitter, 2200us);
  EXPECT_EQ(impairment.seed, 7);
}

TEST(Settings, SizesTakeUnits) {
  EXPECT_EQ(parse("HALYARD_HEAP_SIZE=1.5g").heap_bytes, 1536 * kMiB);
  EXPECT_EQ(parse("HALYARD_HEAP_SIZE=16GB").heap_bytes, 16 * kGiB);
  EXPECT_EQ(parse("HALYARD_HEAP_SIZE=2TiB").heap_bytes, 2048 * kGiB);
}

TEST(Settings, AMisspellingGetsTheNearMatch) {
  const Settings settings = parse("HALYARD_PATH=tcp");
  ASSERT_EQ(settings.misspellings.size(), 1);
  EXPECT_EQ(settings.misspellings[0].meant, "HALYARD_PATHS");
  EXPECT_TRUE(settings.use_shm);
  EXPECT_THAT(complaint("HALYARD_IMPAIR=jiter=1ms"), HasSubstr("did you mean jitter?"));
}

TEST(Settings, TheVariablesOfModuleSystemsAreIgnored) {
  for (const std::string name : {"ROOT", "DIR", "HOME", "VERSION", "PREFIX", "BIN", "LIB", "INC", "INCLUDE", ""})
    EXPECT_TRUE(parse("HALYARD_" + name + "=/opt/halyard").misspellings.empty()) << name;
}

TEST(Settings, AMalformedValueNamesItsSetting) {
  EXPECT_THAT(complaint("HALYARD_IMPAIR=drop=2"), HasSubstr("HALYARD_IMPAIR"));
  EXPECT_THAT(complaint("HALYARD_PORTS=900-80"), HasSubstr("HALYARD_PORTS"));
  EXPECT_THAT(complaint("HALYARD_FAILURE_TIMEOUT=3"), HasSubstr("not a time"));
}

}  // namespace
}  // namespace halyard
