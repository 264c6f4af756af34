<?xml version = "1.0" encoding="UTF-8" standalone="yes"?>
<CPLEXSolution version="1.2">
 <header
   problemName="names"
   solutionName="incumbent"
   solutionIndex="-1"
   objectiveValue="60.5"
   solutionTypeValue="3"
   solutionTypeString="primal"
   solutionStatusValue="101"
   solutionStatusString="integer optimal solution"
   solutionMethodString="mip"
   primalFeasible="1"
   dualFeasible="1"
   MIPNodes="0"
   MIPIterations="2"
   writeLevel="1"/>
 <quality
   epInt="1.0000000000000001e-05"
   epRHS="9.9999999999999995e-07"
   maxIntInfeas="0"
   maxPrimalInfeas="0"
   maxX="3"
   maxSlack="4"/>
 <linearConstraints>
  <constraint index="0" slack="0"/>
  <constraint index="1" slack="0"/>
  <constraint index="2" slack="0"/>
  <constraint index="3" slack="-2"/>
  <constraint index="4" slack="4"/>
 </linearConstraints>
 <variables>
  <variable name="ICE-1" index="0" value="1"/>
  <variable name="x[a-b,2]" index="1" value="0"/>
  <variable name="km/h" index="2" value="-0"/>
  <variable name="Köln(3)" index="3" value="2"/>
  <variable name="t.1" index="4" value="3"/>
  <variable name="spare" index="5" value="-0"/>
 </variables>
</CPLEXSolution>
