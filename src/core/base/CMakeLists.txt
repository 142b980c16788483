lockstep_module(base fmt::fmt)

# Under the sanitizers GCC 12 warns wrongly inside <regex>.
set_source_files_properties(utc_text.cpp PROPERTIES
                            COMPILE_OPTIONS $<$<CONFIG:Sanitized>:-Wno-maybe-uninitialized>)
