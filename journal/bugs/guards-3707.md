# guards-3707: After joined options such as `-dc`, `--output=` still takes the next word, and overwrites that file

Found by an independent test of the mend of [clients-3001](clients-3001.md), which left it.

`vp run -dc TEXT --output= scene` wrote its log over `scene`.

**Cause.** `part_empty_values` (src/cli/arguments.cc:67) knows no option `-dc`, so it takes its value for the script, and stops.

**Mended:** joined letters are read as CLI11 reads them.

**Test.** `empty-output-option-after-joined-options-spares-the-scene`.
