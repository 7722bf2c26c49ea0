add_library(resets STATIC notes.cc witness.cc)
target_link_libraries(resets PUBLIC platform)

tenure_test(resets_test SOURCES notes_test.cc LIBRARIES resets)
