#include "config/misread_words.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <set>

#include "base/in_quotes.h"
#include "base/printable.h"

namespace tenure {
namespace {

constexpr std::string_view kIfALease = "If it is a lease, write --lease=";

// Wikis, chats and PDFs put these in the place of "-" or "--".
bool starts_with_other_dash(std::string_view word) {
  constexpr auto kDashes = std::to_array<std::string_view>(
      {"\u00ad", "\u2010", "\u2011", "\u2012", "\u2013", "\u2014", "\u2015", "\u2043", "\u2212",
       "\u2500", "\u2e3a", "\ufe58", "\ufe63", "\uff0d"});
  return std::ranges::any_of(kDashes,
                             [&](std::string_view dash) { return word.starts_with(dash); });
}

bool is_number(std::string_view word) {
  return !word.empty() && word.find_first_not_of("0123456789.") == std::string_view::npos;
}

bool is_unit_of_time(const std::string& word) {
  static const std::set<std::string> kUnits{
      "d",  "day", "days", "h",    "hour",   "hours",   "m",      "min",    "mins",
      "ms", "s",   "sec",  "secs", "second", "seconds", "minute", "minutes"};
  return kUnits.contains(word);
}

// An absolute path as a lease's name takes its image too.
bool is_relative_path_of_an_image(const std::string& word) {
  std::error_code missing;
  if (word.starts_with('/')) return false;
  const std::filesystem::file_status found = std::filesystem::status(word, missing);
  return is_regular_file(found) || is_block_file(found);
}

// `word` comes just after that option's value.
Result<> check_after(const CLI::Option& option, std::string_view value, const std::string& word) {
  if (is_number(value) && is_unit_of_time(word) && option.get_type_name() == "SECONDS") {
    return failure("{} takes seconds, with no unit such as {}. {}{}", option.get_name(),
                   in_quotes(word), kIfALease, word);
  }
  if (option.get_name().ends_with("image") && is_relative_path_of_an_image(word)) {
    return failure("{0} takes one path, so write it again before {1}. {2}{3}", option.get_name(),
                   in_quotes(word), kIfALease, printable(word));
  }
  return {};
}

Result<> check_operand(const CLI::App& command, const std::string& word) {
  const size_t equals = word.find('=');
  if (equals == std::string::npos ||
      command.get_option_no_throw("--" + word.substr(0, equals)) == nullptr)
    return {};
  return failure("{} looks like an option without its two hyphens. {}{}", in_quotes(word),
                 kIfALease, printable(word));
}

}  // namespace

Result<> check_words(const CLI::App& app, const std::vector<std::string>& words) {
  for (const std::string& word : words) {
    // Given --name=$UNSET, CLI11 would take the next word for the value, or turn a flag on.
    if (word.starts_with("--") && word.find('=') == word.size() - 1)
      return failure("{} has nothing after its equals sign", printable(word));
    if (starts_with_other_dash(word)) {
      return failure(
          "{} starts with a dash that is no hyphen, as pasted text can. Type the option again, or "
          "put such a value after an equals sign",
          in_quotes(word));
    }
  }
  const CLI::App* command = &app;
  for (size_t at = 0; at < words.size(); ++at) {
    const std::string& word = words[at];
    const auto inner =
        command->get_subcommands([&](const CLI::App* each) { return each->get_name() == word; });
    if (!inner.empty()) command = inner.front();
    if (!word.starts_with('-')) {
      if (Result<> sound = check_operand(*command, word); !sound) return sound;
      continue;
    }
    const std::string name = word.substr(0, word.starts_with("--") ? word.find('=') : 2);
    const CLI::Option* const option = command->get_option_no_throw(name);
    if (option == nullptr || option->get_expected_min() == 0) continue;
    std::string value = word.substr(name.size());
    if (value.starts_with('=')) value.erase(0, 1);
    if (name == word && at + 1 < words.size()) value = words[++at];
    if (at + 1 == words.size()) break;
    if (Result<> sound = check_after(*option, value, words[at + 1]); !sound) return sound;
  }
  return {};
}

}  // namespace tenure
