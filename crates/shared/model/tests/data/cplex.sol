<?xml version = "1.0" encoding="UTF-8" standalone="yes"?>
<CPLEXSolution version="1.2">
 <header
   problemName="plan.lp"
   solutionName="incumbent"
   objectiveValue="17"/>
 <linearConstraints>
  <constraint name="cap" index="0" slack="2.5"/>
 </linearConstraints>
 <variables>
  <variable name="b" index="0" value="1"/>
  <variable name="f" index="1" value="-2"/>
  <variable name="&#110;" index="2" value="2"/>
  <variable name="y" index="3" value="2"/>
 </variables>
</CPLEXSolution>
