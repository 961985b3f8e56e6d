// Which saved value each cell gets when a checkpoint is cut anew, on a line of ten cells of one byte.
#include <gmock/gmock.h>

#include "archive/lone_member.h"

namespace halyard::archive {
namespace {

using testing::HasSubstr;

FieldShape line(int64_t first, int64_t cells) {
  return {HALYARD_FIELD_INT8, 1, 1, {0, 1, 2}, {10, 1, 1}, {first, 0, 0}, {cells, 1, 1}};
}

SavedPart part_of(const Section& section, std::string_view values) {
  const ByteView bytes = std::as_bytes(std::span(values));
  return {Layout({{.name = "u", .bytes = values.size(), .marks = {section}}}), {bytes.begin(), bytes.end()}};
}

// `values` has a ghost cell at each end, and then the padding.
SavedPart field_part(int64_t first, std::string_view values, int64_t padding = 0) {
  FieldShape shape = line(first, std::ssize(values) - 2 - padding);
  shape.extent = {std::ssize(values), 1, 1};
  shape.origin[0] = 1;
  shape.ghost[0] = {1, 1};
  return part_of({Section::Kind::kField, values.size(), shape}, values);
}

SavedPart cells_part(int64_t first, int64_t cells, std::vector<int64_t> places, std::string_view values) {
  Section section{Section::Kind::kCells, values.size(), line(first, cells)};
  for (const int64_t at : places) section.boxes.push_back({{at, 0, 0}, {at + 1, 1, 1}});
  return part_of(section, values);
}

std::string recut_text(const std::vector<SavedPart>& parts, SavedPart own) try {
  recut_alone(parts, own.layout, own.state);
  return {reinterpret_cast<const char*>(own.state.data()), own.state.size()};
} catch (const Error& error) {
  return error.what();
}

TEST(Recut, AGhostCellGetsItsOwnersValueInsideTheGridAndTheSavedOneBeyondIt) {
  const std::vector parts{field_part(6, "?6789>"), field_part(0, "<012345?")};
  EXPECT_EQ(recut_text(parts, field_part(0, "............")), "<0123456789>");
  EXPECT_EQ(recut_text(parts, field_part(3, ".....")), "23456");
  EXPECT_EQ(recut_text(parts, field_part(6, ".....", 1)), "5678.");
}

TEST(Recut, GhostCellsThatStoodForNothingKeepTheirOneValue) {
  EXPECT_EQ(
      recut_text({field_part(0, "<01-"), field_part(2, "-2345-"), field_part(6, "-6789>")}, field_part(3, ".....")),
      "-345-");
  EXPECT_EQ(recut_text({field_part(0, "<0--"), field_part(2, "--34--"), field_part(6, "--789>")}, field_part(4, "...")),
            "34-");
}

TEST(Recut, ButOnlyOnTheSideThatHasShownIt) {
  EXPECT_EQ(
      recut_text({field_part(0, "<01-"), field_part(2, "12345-"), field_part(6, "56789>")}, field_part(3, ".....")),
      "2345-");
}

TEST(Recut, ABlockThatIsCutAsBeforeKeepsItsSavedGhostCells) {
  const SavedPart low = field_part(0, "<012a"), middle = field_part(3, "b345c"), high = field_part(6, "d6789>");
  EXPECT_EQ(recut_text({low, middle, high}, field_part(3, ".....")), "b345c");
  EXPECT_EQ(recut_text({middle, high, low}, field_part(3, ".....")), "b345c");
}

TEST(Recut, PaddingThatMayBeStateIsRefused) {
  EXPECT_EQ(recut_text({field_part(0, "<0123456789>xx", 2)}, field_part(8, "....")), "789>");
  EXPECT_THAT(recut_text({field_part(0, "<0123456789>xy", 2)}, field_part(8, "....")),
              HasSubstr("'u' holds values beyond its ghost cells"));
}

TEST(Recut, PaddingOfOneValueIsRestoredUnlessTheMembersDifferInIt) {
  const SavedPart low = field_part(0, "<012345?xx", 2);
  EXPECT_EQ(recut_text({low, field_part(6, "?6789>")}, field_part(8, ".......", 3)), "789>xxx");
  EXPECT_THAT(recut_text({low, field_part(6, "?6789>yy", 2)}, field_part(8, "....")),
              HasSubstr("padding of 'u' differs"));
}

TEST(Recut, SoAreALoneCellOfPaddingAndValuesOfCellsOutsideTheBlock) {
  EXPECT_THAT(recut_text({field_part(0, "<0123456789>x", 1)}, field_part(8, "....")),
              HasSubstr("beyond its ghost cells"));
  EXPECT_THAT(recut_text({cells_part(0, 5, {1}, "aA"), cells_part(5, 5, {1}, "bB")}, cells_part(0, 5, {1}, "..")),
              HasSubstr("'u' holds values for cells outside the member's block"));
}

TEST(Recut, ACellThatIsMissingOrComesTwiceIsRefused) {
  const SavedPart low = field_part(0, "<012345?"), all = field_part(0, "<0123456789>");
  EXPECT_THAT(recut_text({low}, field_part(3, ".....")), HasSubstr("does not hold each cell of 'u' once"));
  EXPECT_THAT(recut_text({all, all}, field_part(3, ".....")), HasSubstr("does not hold each cell of 'u' once"));
}

TEST(Recut, MarkedCellsFollowTheirPlacesInEveryRowAndThoseOutsideABlockArePadding) {
  const std::vector parts{cells_part(0, 3, {}, ""), cells_part(3, 3, {4, 7, 4}, "a?bA?B"), cells_part(6, 4, {7}, "cC")};
  EXPECT_EQ(recut_text(parts, cells_part(2, 8, {7, 4, 1, 4}, "........")), "ca?bCA?B");
  EXPECT_THAT(recut_text(parts, cells_part(2, 8, {5}, "..")), HasSubstr("does not hold each cell"));
  EXPECT_THAT(recut_text(parts, cells_part(2, 8, {7}, "...")), HasSubstr("'u' has another number of rows"));
}

TEST(Recut, AStateWithNoBytesIsNotTakenToFitAnyGroup) {
  EXPECT_THAT(recut_text({SavedPart{Layout(), {}}, SavedPart{Layout(), {}}}, {Layout(), {}}),
              HasSubstr("keeps no state"));
}

}  // namespace
}  // namespace halyard::archive
